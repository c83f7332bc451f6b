# Our own CSV asked for an option

**Found.** A tester's fuzzer of odd values had about one file in ten refused for an unclear apostrophe.

**Cause.** The first guarded line had no spare quotes, and the header had no mark. It needed two plain ASCII words, and a long file got it only if all of its first lines were in quotes.

**Fix.** Any name can bear the mark if another, with at least the same odd characters, stays bare. A long file gets it if any of its first lines is all in quotes. The reader looks 64 K characters
ahead for a line that is surely ours.

**Cost.** The reader may hold 64 K characters more. More long files have one name in quotes.

**Test.** `RowFilesTest.ownCsvReadsBackUnderAnyTwoNames`, `aLaterLineCanShowWhoseApostropheItIs` and `aHeaderThatIsQuotedByARuleIsNotOurs`.

**Left.** The header `a` with the one value `"'=b,c"` is byte for byte what Python writes for that text, with or without quotes round the header. Only another guard character or mixed line endings
could tell them apart, and both harm other readers, so it stays an error. So does a first such line after 1,000 that all had a bare value.
