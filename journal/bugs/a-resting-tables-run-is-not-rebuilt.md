# A resting table's run is not rebuilt

An outside test of several stores (`stores/20`) took a data store away while a table with a large run rested. Most lookups still got 503 after 55 s.

Only a sequencer rebuilds runs, and a failed read woke none, since a store that is away is no damage. Such a read now wakes the table. That costs one takeover.

The test is `SeveralStoresTest.aReadThatMissesItWakesARestingTable`.
