# A table of many files was never settled

An outside test of large tables found it (`tables/07`). [One account](lists-of-files-outgrew-the-heap.md) has its cause, fix, cost and test.
