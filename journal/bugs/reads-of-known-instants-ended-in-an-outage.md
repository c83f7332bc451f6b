# Reads of known instants ended in an outage

**0.6.0 [withdrew this promise](../decisions/a-default-read-rests-on-no-clock.md).** A read with `max_lag_ms` goes on instead.

**Found by** an outside test of the log. While the store was away, cached reads with `at` failed if one commit was waiting (`log/02`), or if the table rested (`log/03`).

**Causes.** A sequencer whose put has waited for 5 s stops vouching in its pings, and a reader called no roll for a sequencer that seemed silent. And the lookup of a resting table's name asked for its latest instant, before the read itself began.

**Fix.** Such a read now asks the store first, and calls the roll if that fails. It still needs the sequencer and the whole panel to answer. The lookup of a name follows the same rule as the read.
Simply taking the known state there would have skipped the look that tells whether the name has passed to another table.

**Cost.** None while the store answers.

**Tests.** `PanelTest.aChangeThatWaitsForTheStoreEndsNoReadsOfAKnownInstant` and `IdleTablesTest.aRestingTablesKnownInstantIsReadWhileTheStoreIsAway`.
