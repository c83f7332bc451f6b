# One wrong clock expired fresh history

**Found by** two outside tests, one with a clock two hours slow and one with a clock two hours fast.

**How it showed.** Instants that were seconds old gave `expired`, and a repeated request committed twice. A clock that is a day ahead forgot request ids in the same way, which had only been read until the test below showed it.

**Cause.** An age was this sequencer's wall clock less another's stamp.

**Fix.** The stamps still have to say that a period is over, and now monotonic clocks must say so too. Each process notes when it first knew each instant to be durable (`Sightings`), across its terms and the table's rests.
A retention can be longer than any process lives, so each round of cleanup leaves the ages in `tables/TABLE/ages/`, at most once a minute, and the next sequencer counts on from them (`InstantAges`). Time that nobody measured does not count, so every error makes an instant younger.

A review had proposed to wait for at most an hour and keep nothing in the store. A clock that is a day ahead for an hour would still have forgotten request ids.
My first version read the stored ages only once the stamps called for an expiry, and so lost most of each process's time. The test of short lives found that.

**The other ages.** Uncommitted uploads go by the same mark as request ids. Clients' abandoned files and pins were already timed on monotonic clocks, and a dropped table has no age.
A plan's copy of rows went by the time in its name, and now must also have been listed for the table's retention, or six hours if that is less. Old versions in a bucket now go by the bucket's own clock.
A fast clock still has dead rows rewritten early, which loses nothing.

**Cost.** A listing and a read for each term, and a put and a delete for each round of cleanup. Expiry comes up to 5% late, and a new process loses the minutes since the last note. Time during which the cluster is down does not count.
Nor does a table's rest, if another process wakes it: its instants then stay for up to one more retention, and erased rows with them. A sequencer of 0.3.0 still goes by stamps alone.

**Test.** `WrongClockTest`, `SightingsTest`, and the mutations `instant-age` and `request-age`. The simulation now checks every expiry against true time.
Its ending used to pass retentions by moving the clocks, which is this very bug. It now stops every machine for two hours at a time, and keeps its limit of 15 minutes of running.
