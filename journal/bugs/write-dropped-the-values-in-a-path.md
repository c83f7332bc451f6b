# Write dropped the values in a path

An outside test found it (`journey/07`). The command read a file without its path.

**Fix.** A Parquet file gets those values, and a text file is refused.

**Test.** `UnclearInputTest.aWrittenFileLosesNoValueOfItsPath`.
