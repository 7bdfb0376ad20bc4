"""While 4,000 producers send their backlogs, the dashboards' p99 stays within 15 times that of the calm, and the backlogs go in
at least half as fast as those of 100 producers do. CONTROL=1 has 100 both times."""
from _load import CONTROL, demand, stress


@stress(collectors=4000, hours=2)
async def _(load):
    # One live batch in twenty is late, and cannot be told from its producer's backlog. These never are.
    load.every(20, lambda due, nth: load.save(due, nth * 7 % 4000, [max(1, 3600 - int(due - load.began))], "new readings"))
    await load.phase("calm", 15)
    await load.phase("100 backlogs", load.backlogs(100, 10))
    await load.phase("between", 5)
    before = load.elections()
    await load.phase("the storm", load.backlogs(100 if CONTROL else 4000, 40))
    for nth in range(2):
        await load.phase(f"{5 * nth} s after it", 5)
    print(f"the ledger held {load.elections() - before} elections in the storm")
    await load.finish()
    slower, share = load.worse(99, "the storm"), load.goodput("the storm", ["backlog"]) / load.goodput("100 backlogs", ["backlog"])
    demand(slower <= 15 and share >= 0.5, f"the dashboards' p99 is {slower:.0f} times that of the calm (mark 15), and the backlogs' goodput {share:.0%} (mark 50%)")
