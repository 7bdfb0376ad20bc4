# Regions

**The problem.** Replicas went to triples of sites in the order of their names, and a claim knew no site. With nine sites, only 36% of batches had a replica where they entered.

## Where a region is recorded

| option | |
| --- | --- |
| A field of each member. | Members are in Raft's own entries and in several files, all of which would need frozen readers. Two nodes of a site could disagree. |
| A prefix of the site's name. | It hides a field in a string, and gives names that exist a new meaning. |
| **A map from site to region in the layout.** | A site has one region by construction, and an older layout has the empty map. |

A partition has no field for it. Its region is that of its replicas, and the ledger refuses a change that would give it two.

## Choices

- **A region that is down refuses its batches.** Diverting them would leave rows in another region for as long as they are kept.
- **A new region gets no partition until it has three workers, in as many sites as the others.** Otherwise its first worker would take batches with one copy. Its producers write to the largest region meanwhile.
- **Balance comes before the site, and the region before balance.** With six sites and every producer at one gateway, homes near that gateway would leave half the partitions empty. So a site spills into its region beyond 1.25 means.
- A new voter goes to the region with the fewest, among sites that are equally good.

In the rules' tests, every producer's home is in the region where it enters. Over 98% have a replica in their own site, with nine sites in one region or three, or six in one.
[`rows-stay-in-their-region`](../tests/promises/cases/saving/rows-stay-in-their-region.py) checks diversion and repair on processes, and the simulation's seeds from 20,000,000 check them under faults.

## Left out

A site cannot change its region, so a cluster from before regions has one until new sites are added. A keyed table without a time in its key deals its slots over all regions.
