# Deletions through several servers ended them all

An outside test of the API found it (`api/07`). [One account](waiting-deletions-held-the-heap.md) has its cause, fix, cost and test.
