# Compacting many files ended the server

An outside test of large tables found it (`tables/05`). [One account](lists-of-files-outgrew-the-heap.md) has its cause, fix, cost and test.
