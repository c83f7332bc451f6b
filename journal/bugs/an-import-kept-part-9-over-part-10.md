# An import kept part 9 over part 10

An outside test found it (`journey/02`). Files went in the order of their text.

**Fix.** Words of different widths are compared by their numbers. The first fix did so for all words, and a second test showed that it reordered ULIDs and hexadecimal names. Files of one folder that are named by UUIDs and share a key need `--upsert`. That costs one more read of their keys, and is not checked past 2 million rows, 1,024 files or 256 MiB.

**Test.** `UnclearInputTest.theLastFileIsNeitherChosenAsTextNorByChance`.
