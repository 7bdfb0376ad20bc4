"""Runs clients against a cluster of real processes under faults, then judges what they saw against docs/guarantees.md.

    run history.py                       a new seed with all faults, in about five minutes
    run history.py --secure              the same over TLS, while tokens are made, used and revoked
    run history.py --regions 2 --nodes 12    the same in two regions
    run history.py --upgrade-from BINARY the same on a cluster that begins on an earlier release
    run history.py --upgrade-to BINARY   the same while the nodes go to the next release one by one, and some go back
    run history.py --seed N --seconds S --faults a,b --without c,d --set NAME=VALUE    to narrow a break down
    run history.py --judge FILE [--show EVENT | --plant]

It exits with 0 if nothing broke, 1 if a promise was broken, and 2 if the run could not be made. historian/__init__.py says how it works.
"""
import argparse
import os
import random
import sys
import traceback

from historian import evidence, plant, record, trial
from historian.judge import judge
from historian.nemesis import FAULTS, USUAL_FAULTS


def arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="repeats the choices, but not the timing")
    parser.add_argument("--seconds", type=int, help="of load and faults; by default, as long as it takes to have each fault once, and at least two minutes")
    parser.add_argument("--nodes", type=int, default=9)
    parser.add_argument("--regions", type=int, default=1, help="of three sites each; whole regions then fail too")
    parser.add_argument("--voters", type=int, choices=(3, 6), help="at the founding, before workers are promoted; by default the seed picks, and under six nodes have three")
    parser.add_argument("--secure", action="store_true", help="a secure cluster, with the clients of tokens and the fault `revoke`")
    parser.add_argument("--upgrade-from", type=os.path.realpath, metavar="BINARY", help="the cluster begins on this binary, and has the fault `upgrade`")
    parser.add_argument("--upgrade-after", type=int, default=45, metavar="SECONDS", help="of load and faults on that binary")
    parser.add_argument("--upgrade-to", type=os.path.realpath, metavar="BINARY", help="a build of this tree as upgrades/_next_release.py changes it")
    parser.add_argument("--real-release", action="store_true", help="that binary is a real later release instead")
    parser.add_argument("--throng", action="store_true", help="40,000 more producers; give it --set epoch_batches=256 or more")
    parser.add_argument("--faults", default=",".join(USUAL_FAULTS), help=f"none, or some of {', '.join(FAULTS)}; `kill:leader` picks the victims too")
    parser.add_argument("--without", type=lambda names: names.split(","), default=[],
                        help=f"leaves out faults, or some of {', '.join(trial.OPTIONAL_REQUESTS)}, to see past a known bug; such a run does not count as passed")
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE", help="a node setting, in place of the seed's choice")
    parser.add_argument("--record", metavar="FILE", help="where to keep the record; that of a run which fails is always kept")
    parser.add_argument("--judge", metavar="FILE", help="judges a record again, and runs nothing")
    parser.add_argument("--show", type=int, metavar="EVENT", help="prints that event with the requests, faults and logs that bear on it")
    parser.add_argument("--plant", action="store_true", help="shows that errors which are planted in the record are caught")
    options = parser.parse_args()
    if unknown := set(options.without) - {*FAULTS, *trial.OPTIONAL_REQUESTS}:
        parser.error(f"there is no fault or kind of request {min(unknown)}")
    return options


def main():
    options = arguments()
    events = record.load(options.judge) if options.judge else trial.run(options)
    path = options.judge or options.record or record.default_path(options.seed)
    if not options.judge:
        record.store(events, path)
    if options.plant:
        return 0 if plant.all_are_caught(events) else 1
    if options.show is not None:
        evidence.show(events, judge(events, {options.show}), options.show)
        return 0
    verdict = judge(events)
    verdict.show(f"{os.path.dirname(sys.argv[0]) or '.'}/run {sys.argv[0]} --judge {path}")
    mishaps = [event["trace"] for event in events if event["kind"] == "mishap"]
    if mishaps:
        print(f"{mishaps[0]}NOT JUDGED: {len(mishaps)} clients met something that they do not understand, so the above may be unsound")
    elif not (verdict.breaks or options.judge or options.record):
        os.remove(path)
    return 2 if mishaps else 1 if verdict.breaks else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        traceback.print_exc()
        print(f"NOT JUDGED: {error!r}")
        sys.exit(2)
