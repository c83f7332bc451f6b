# Quotes alone did not show whose CSV it was

A tester found that our own CSV was refused if every value of its first guarded line needed quotes anyway, and that a file with a bare header and quoted values still lost its apostrophes.

- **Cause.** Spare quotes were our only mark. Some of our lines have none, and some programs put them everywhere.
- **Fix.** The writer holds the header back for up to 1,000 lines or 64 K characters. If the lines would not speak for themselves, it quotes one plain name (`HeaderMark`). The reader takes spare quotes for ours only beside that mark or after a line with a bare value, and otherwise asks for an option.
- **Dropped.** A mark in every header would change each file for scripts that cut its first line. Mixed line endings trouble strict readers.
- **Left.** A header with under two plain names has no place for the mark, and a first guard may come after the header has gone. If that line has no spare quotes, reading it back asks for `--guarded-text`.
  Another program's file still loses apostrophes if it has such a header without quotes, CRLF, and an apostrophe in every line, all in quotes.
- **Tests.** `RowFilesTest.ownCsvReadsBackWhicheverOfItsValuesNeedQuotes` and `anApostropheThatCouldBeTheGuardIsNeverGuessed`.

**Cost** (by reading, not timed). CSV output holds back its first 1,000 lines or 64 K characters.
