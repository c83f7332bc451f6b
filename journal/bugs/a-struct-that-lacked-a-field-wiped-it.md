# A struct that lacked a field wiped it

An outside test found it (`journey/03`). Only top-level columns were judged.

The fix and its cost are in [the whole account](a-write-wiped-values-that-it-did-not-mention.md). The test is `WipedValuesTest.everyEntranceRefusesOnlyWhatWouldWipeAValue`.
