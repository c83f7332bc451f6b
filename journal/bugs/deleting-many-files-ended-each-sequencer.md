# Deleting many files ended each sequencer

An outside test of large tables found it (`tables/01`). [One account](lists-of-files-outgrew-the-heap.md) has its cause, fix, cost and test.
