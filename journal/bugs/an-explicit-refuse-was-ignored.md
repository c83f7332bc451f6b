# An explicit refuse was ignored

An outside test found it (`journey/12`). The command and the upload looked only for `null`. A part now carries its writer's word.

The fix and its cost are in [the whole account](a-write-wiped-values-that-it-did-not-mention.md). The test is `WipedValuesTest.theWritersWordOutranksTheTables`.
