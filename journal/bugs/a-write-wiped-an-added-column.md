# A write wiped an added column

An outside test found it (`caveats/03`). Added columns were exempt, so that running writers would go on. Those are now refused only if they would wipe a value.

The fix and its cost are in [the whole account](a-write-wiped-values-that-it-did-not-mention.md). The test is `WipedValuesTest.aKeptWriterWipesNoColumnThatWasAddedUnderIt`.
