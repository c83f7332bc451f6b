# Partitions of own tables are on a side line

They were built, and left out of 0.6.0. None of their code is in the product.

The commits are `358e6bd0d..4f823d0cd`. They are in the history through a merge that takes none of their changes, so bring them in with `git cherry-pick 358e6bd0d..4f823d0cd`, and not with another merge. The design and the list of what is left are in `git show 4f823d0cd:journal/decisions/partitions-of-own-tables.md`. Their stored format needs a new number and a new feature level.

We weighed finishing them against leaving them out, and did not try:

- They touch 116 files, and 23 cases of `StockCatalogTest` fail with them.
- Appends that Spark or Trino make at the same time to a partitioned table conflict, where the requirements say that writers never do.
- Three of their safety rules have no mutation, the history check does not know them, and no tester has met them. One of those rules deletes whole days without reading them.
- `bucket(16)` cost 25 to 40%, against a goal of 15%.

A stored format cannot be taken back after a release. The cores that they needed went to the closing check.
