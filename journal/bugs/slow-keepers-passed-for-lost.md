# Slow keepers passed for lost ones, and the merge swamped the stores

## The problem

In the first run at full size, on 50 workers, the merge needed 35 s for its first 5%. It made 614,000 small reads of the stores, and three of those ran out of memory. No answer was wrong.

The workers' counters show what happened. Peers gave 27 GB in the first seconds, then 3 GB in 20 s, and then 23 GB again. All 400 merges begin at once, each with 16 calls of 2 MB.
A call had 2.2 s. A keeper that missed that was shunned for 30 s, and with eight shunned none was asked. Each call that was not made became about 25 reads of the store.

Pieces also had only a quarter of a worker's free disk, which was 6 GB for about 7. A keeper that lacks a piece reads it from the store before it answers, which makes it later still.

## The fix

- A merge waits a second more for each slice that the store would be asked for instead, and 20 s more at most. That holds only while a server still hears from the keeper and some other keeper answers, so a dead worker or a firewall costs what it did.
- Two merges of a worker fetch at a time.
- Pieces get half of the free disk.

`SlowKeepersTest` has the first two.

## Why no test saw it

The rule dates from before servers told workers which peers are present, so a time-out was the only sign of a death. The run of 30 billion narrow rows had workers of two cores, and so half as many calls from each.
