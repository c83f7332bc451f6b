# Files of a first commit wiped each other

An outside test found it (`journey/04`). Every rule was off while the table was empty, even `refuse`.

The fix and its cost are in [the whole account](a-write-wiped-values-that-it-did-not-mention.md). The test is `WipedValuesTest.theWritersWordOutranksTheTables`.
