# Two errors hid their remedy

The outside check met both under faults.

- **A source was renamed, and another table took its name.** Reads said that it had been dropped, and advised dropping the followed table. That would have thrown away indexes which `table alter --source` keeps. A catalog cannot tell the two cases apart, so the error now names both. The test is `FollowingTest`.
- **A lookup by `contains` said only that its index was "not ready".** Other lookups say whether it is still building, or why it has failed. The route had its own copy of that check, which is gone. The test is `IndexesTest.aLookupOfTrigramsSaysWhyItsIndexIsNotReady`.
