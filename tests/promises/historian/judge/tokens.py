"""Rules for tokens. A token holds from when it is granted until the first try to revoke it, and nowhere once one has been confirmed."""
import math

from ..clients.client import in_doubt
from .world import grouped


def by_token(world, kind):
    return grouped(world.events[kind], lambda event: event["token"])


def ends_of(world):
    """When each token's revocation was confirmed. That a repetition finds no such token confirms it too."""
    return {event["token"]: event["end"] for event in world.events["revocation"] if not in_doubt(event)}


def is_allowed(grant, use):
    has_right = use["needs"] in (None, *grant["rights"]) or "admin" in grant["rights"]
    return has_right and use["table"] in (None, *grant.get("tables", [use["table"]]))


def is_late(use, ends):
    return use["start"] > ends.get(use["token"], math.inf)


def revocations(world, verdict):
    for tries in by_token(world, "revocation").values():
        if not in_doubt(last := tries[-1]):
            verdict.check([59], last["status"] == 200 or last["status"] == 400 and len(tries) > 1, last, "a token could not be revoked")
    for grant in world.events["grant"]:
        verdict.check([59], grant["status"] == 200 or in_doubt(grant), grant, "a token could not be made")


def replies(world, verdict):
    grants, tries, ends = by_token(world, "grant"), by_token(world, "revocation"), ends_of(world)
    for use in world.events["use"]:
        grant, = grants[use["token"]]
        act, status = use["act"], use["status"]
        if is_late(use, ends):
            # What was held may have met another error meanwhile, such as a timeout.
            verdict.check([59], status != 200 and (status == 401 or in_doubt(use) or use.get("is_held")), use, f"{act} was answered after its token's revocation",
                          f"it was sent {use['start'] - ends[use['token']]:.3f} s after")
            verdict.notes["requests of revoked tokens"] += 1
        elif not in_doubt(use):
            may_be_revoked = any(revocation["start"] < use["end"] for revocation in tries[use["token"]])
            verdict.check([59], status != 401 or may_be_revoked, use, f"{act} was refused for a token that nobody had revoked")
            if is_allowed(grant, use):
                verdict.check([59], status != 403 or use["needs"] is None and "read" not in grant["rights"], use, f"{act} was forbidden though its token allows it")
            else:
                verdict.check([59], status != 200, use, f"{act} went beyond its token's rights or tables")


def may_take_effect(use, grant, ends):
    """A batch or the like that is cut short by a revocation may have been saved before it. A statement must then call its outcome unknown."""
    if is_late(use, ends) or not is_allowed(grant, use):
        return False
    return use["status"] == 200 or (use["code"] in ("no_reply", "in_doubt") if use.get("is_statement") else in_doubt(use) or use["status"] == 401)


def effects(world, verdict):
    grants, uses, ends = by_token(world, "grant"), by_token(world, "use"), ends_of(world)
    for token, tallies in by_token(world, "tally").items():
        grant, = grants[token]
        first, last = tallies[0], tallies[-1]
        for tally in tallies[1:]:
            verdict.check([59], tally["found"] == first["found"], tally, "a token's change took effect after its revocation had returned",
                          f"the numbers {set(tally['found']) ^ set(first['found'])} differ from those of #{first['id']}")
        removable = {use["removes"] for use in uses[token] if "removes" in use and may_take_effect(use, grant, ends)}
        for use in uses[token]:
            if "adds" in use or "removes" in use:
                count = last["found"].count(use.get("adds") or use["removes"])
                if not may_take_effect(use, grant, ends):
                    promise = 59 if is_late(use, ends) or not is_allowed(grant, use) else 36 if use.get("is_statement") else 6
                    verdict.check([promise], count == ("removes" in use), use, f"{use['act']} took effect though it was refused, or had to be")
                elif use["status"] == 200 and use.get("adds") not in removable:
                    verdict.check([1 if "adds" in use else 28], count == ("adds" in use), use, f"{use['act']} with a token was confirmed, and does not count once")
