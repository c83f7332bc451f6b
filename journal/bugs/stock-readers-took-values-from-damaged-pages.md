# Stock readers took values from damaged pages

An outside test flipped a bit in one of our data files, and PyIceberg returned another value.

**Cause.** Few readers verify Parquet's page CRC, and our zstd frames had no checksum.

**Fix.** Each page's frame has zstd's checksum, which the library verifies as it decompresses. It costs four bytes and one hash for each page. Files that were written earlier have none until they are compacted.

**Test.** `StockChecksumTest`.
