# Restoring beside scheduled backups

## The problem

A destination holds one snapshot, and a backup deletes what the last one had and it has not. A restore is
mostly run just after rows were lost, while the scheduled backup goes on. That backup lacks the rows, and
deleted their only copy under the restore. Even a backup that changed nothing gave the manifest another
checksum, by which an interrupted restore knew its own work.

## Options

| option | why not alone |
| --- | --- |
| refuse a backup while its cluster has any unfinished restore | It does nothing for a restore into another cluster, and stops backups to unrelated destinations. |
| refuse a backup while the destination has a restore's lock | A restore into a scratch cluster that is then thrown away would stop all backups. |
| a lease that ends with the restore's process | A killed restore loses its files to the next backup. |
| drop the earlier work, and begin anew from the newest manifest | The newest may lack the very rows. A restore that takes longer than the interval never ends. Named tables may have been written since. |
| a hold: a copy of the manifest in the destination, whose files no backup deletes | It needs the right to write there, and must end some time, since it may keep erased rows. |

## Chosen

The hold, for a day after its last renewal, and two smaller guards for where there is none:

- The marker in the cluster names the destination's *series*, a random id that each manifest takes from the last. A
  path would not do, since one folder has many. A backup of that cluster to that series is refused, at its start and again
  before it completes. Backups elsewhere go on, without the half-filled tables.
- A restore that finds the marker of an earlier backup of its series drops that one's unnamed tables.

A restore writes its hold and then reads the manifest again; a backup writes the manifest and then lists the
holds. One of them always sees the other, with no lock, which a bucket does not have.

## Costs

An abandoned restore keeps erased rows in the destination for up to a day, and each backup says so. While it does,
a pattern over a table's folder finds files of two snapshots. The backup command of an earlier release ignores holds.
