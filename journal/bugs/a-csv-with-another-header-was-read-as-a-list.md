# A CSV with another header was read as a list

**Found by** [a trial of the refusals](../runs/trying-to-break-the-refusals.md). If the first line of a `.csv` for `--values-from` named no column of the index, every line was a value.

**Harm.** The values of another column could be looked up or deleted, and the header with them.

**Cause.** A list and a CSV under another header look alike, and a detector of quotes and separators chose between them.

**Fix.** The detector is deleted. Such a file is refused, with the first line that it needs and `--values-format lines`. `--values-format csv` is refused too, since it does not say whether the first line is a value.

**Test.** `ValuesFileTest.csvWhoseFirstLineDoesNotNameTheColumnIsNoList`.
