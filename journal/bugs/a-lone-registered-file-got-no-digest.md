# A lone registered file never got a digest

**Found by** a tester of [block sums](a-flipped-bit-in-an-import-gave-another-value.md). A flipped bit in a registered file of 7 MB still gave another value, after 25 rounds of upkeep.

**Cause.** Digests left out small registered files, which compaction soon takes. It never takes one that has no partner.

**Fix.** Such a file is left out for one round only.

**Cost.** When compaction is behind, up to 256 of its files are read once more in each round.

**Test.** `RottenImportTest.aRegisteredFileThatFindsNoPartnerForCompactionGetsItsSums`.
