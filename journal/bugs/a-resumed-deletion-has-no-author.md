# A resumed deletion has no author

An outside test of the API (`api/08`) stopped the sequencer during a deletion. The timeline then named no caller for it.

The author was known only to the request's thread. From level 5 the pin keeps it, and the last record is written in that name, whoever finishes the work. That costs the name's bytes in one record.

The test is `DeletionTest.theNextSequencerEndsItInItsAuthorsName`.
