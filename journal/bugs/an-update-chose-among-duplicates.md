# An update chose among the rows of a key

Seeds 24011, 24723, 26036 and 26820 of d5d3b67b ended in "Wrong rows from a scan". No release had the fault.

In each, a first import had left several rows of one key, and a partial update then named that key. The sequencer took the row that it happened to read last, and the others' values were gone. The model took the row that was imported last. Both guessed, and they agreed in 24,000 seeds.

Our first thought was to let the highest address win. That is not stable, since compaction gives rows new addresses, and it still drops values that the writer never named. The update is now refused unless every one of the rows leads to the same result.

A key that a rival writes during the merge can be read twice, before and after, and so look like two rows. The refusal therefore waits until no key is contested. The model keeps all the rows through an update, and fails a commit that leaves more than one.

With the patched classes on the old jars, each of the four seeds has one rejected commit and passes. The mutation is `update-choice`.

Seeds 28171 and 28692 had another cause. The rise to level 6 was in the log, but the sequencer had not confirmed it when an update came, which it then refused. It now waits for its queue before it refuses.
