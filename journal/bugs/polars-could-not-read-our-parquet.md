# Polars could not read our Parquet

**Found by** outside tests of input files and of Iceberg clients.

**How it showed.** Polars, DataFusion and fastparquet failed on every file that Tidemark wrote, with "Invalid thrift: bad data" or "incomplete frame".

**Cause.** Each page's header ended with a binary Thrift field 32767. That is valid, and we had assumed that all readers skip it. The Rust readers skip bytes as UTF-8 text, and fastparquet
cannot read a field id in the long form. Our tests used only the readers of Java and Arrow.

**Fix.** The seal is now the second half of a double with a short id. Its place and the header's length are the same, and no release reads the five bytes before it, so old and new nodes check each other's pages.

**Cost.** None. Files that were written before keep the old form until compaction rewrites them.

**Test.** `interop/pyiceberg/test_other_readers.py`.
