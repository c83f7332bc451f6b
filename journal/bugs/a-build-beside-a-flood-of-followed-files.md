# A build beside a flood of followed files

A reader of the code suspected that a build never ends if its source adds over 1,024 files between payments of debt.

It was tried with commits of 1,500 files, about 4,400 files a second, on a busy machine with one worker. The follower itself fell behind, to 108,000 of 274,000 files. The build ended after 58 s.
Followed files arrive a round at a time, so a payment that fits between two rounds leaves no debt. A build still waits while every payment takes longer than a round, which is the [documented case](../../docs/architecture.md#builds) of too few workers. Nothing was changed.
