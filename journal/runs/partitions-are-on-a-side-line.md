# Partitions of own tables are on a side line

They were begun after the last merge, and have met neither CI nor a tester. So none of their code is in the product.

The commits are `358e6bd0d..beccd36c0`. They are in the history through a merge that takes none of their changes, so bring them in with `git cherry-pick 358e6bd0d..beccd36c0`, and not with another merge.
