# What replaced three deleted tests

Three tests went with the fixes after 0.5.0, and no entry said why. Each was read again as it stood before its deletion, beside today's code and tests.

## `InputPropertiesTest`, deleted in 63d7ebcc

It tested `InputProperties.unconfirmed`, whose work the migration now does once. Its properties moved into `EarlierDataTest`.

| Property | Test |
| --- | --- |
| The numeric key of a table with no note is a guess, and its other columns are not | `theNumbersOfATableThatEverTookFilesAreGuessesAndElsewhereOnlyThoseOfAKey`, table `keyed` |
| A new table's key is no guess | The same, table `later` |
| A declaration ends the guess of its own column, and of no other | `aNoteThatADeclarationCalledCompleteIsDoubtedOnceHoweverYoungTheTableLooks`, last step. It declares the key and finds the other column still a guess, where the old test also did the reverse. |

## `history-check/tests/test_old_nodes.py`, deleted in 69d496be

Its three cases limited when the judge excused a refusal by a node of 0.4.0. That function, `without_refusals_by_old_nodes`, went in the same commit, and nothing in `history-check` names it or `OLD_RELEASE`. The judge is stricter without it, so nothing is left to test.

## `SessionReadsTest`, deleted in 561898e3

It tested how `SessionReads` kept a session's scans in cookies: replies that cross or come late, time travel after a refusal, and the size of a long session. That class is gone, with `LoadMark`, `WritesSince` and `AppendNotes`.
They served one property, that a statement replaces no row that came after its read. [Its table](declared-upserts.md#what-the-deleted-guards-held) names the test of each property. Those classes and both mutations exist, and `ReadThenAppendTest.aStatementReplacesNoRowThatCameAfterItsRead` is that very property.
