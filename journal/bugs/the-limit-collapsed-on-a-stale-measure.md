# The workers' limit collapsed when a store slowed by itself

## The problem

With pings at 33 to 37 ms in place of 30, workers fell to one request in flight, and stayed there for up to 30 s. There were two causes.

- **The measure was too strict.** It sent pings until 64 had been answered, so it left out the ten that were still on their way, which are the slow ones. With S3's spread, by arithmetic, that takes 6 points of the 12% that pings may rise.
- **It could not be doubted.** If pings slow for a reason other than the workers, no cut helps, so the limit fell until the next measure was due.

## The options

| | Result |
| --- | --- |
| A floor of an eighth of the first limit, also during a measure | Built, and dropped. A measure then includes the floor's own queue, which raises the next floor. `StoreQueuesTest` failed on a store of two cores. |
| Exempt the quick lane | Not needed, since a follower's reads no longer use it. |
| **Count exactly the first 64 pings. Measure again once the limits have fallen to an eighth, and give the loss back if the store is slower with the workers held.** | Taken. |

Workers are also let go when the last ping is sent, and not when it is answered, and pings come twice as fast. Among many stores four are measured at a time: with 96, all used to be held for 12 s.

`StoreQueuesTest.aDistantStoreThatSlowsByItselfDoesNotStopTheWorkers` keeps 80% of the speed that the slower store allows. The tests of commit p99 beside it are unchanged.
