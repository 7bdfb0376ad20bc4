# The main job on 21 machines, after the speed work

## The questions

1. With cheaper scans alone, what still holds up dashboards and writes, and do the early merges stall them? A slice on one machine shows neither, since a refresh waits for the slowest of 200 partitions.
2. With all changes, does the job meet its marks for twenty minutes?
3. What is the highest rate of readings that the cluster carries, and what gives first?
