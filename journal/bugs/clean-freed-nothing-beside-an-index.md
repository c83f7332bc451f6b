# `clean` freed nothing on a full store if the table had an index

**Found by** an outside test of the Java client and of a full store.

**How it showed.** A keyed table was upserted, compacted and indexed, and then its folder store filled up. `clean --retain 0s` failed with "No space left on device" every time, although 47 MiB of replaced files waited.

**Cause.** A round expires history, rewrites the runs that hold dead entries, and only then deletes. A rewrite larger than the reserve failed, and ended the round before anything was deleted.

**Fix.** When marking fails as `unavailable` in a round that somebody asked for, `TableJobs` deletes what the confirmed state no longer names. If there was any, it marks once more. Background rounds are unchanged, so they still delete nothing while a rewrite fails.

**Cost.** Such a round lists the table's folders once more, and waits for earlier jobs before it reports its error. If the freed room is still too small for the run, `clean` fails, but the files are gone.

**Test.** `FullStoreTest`. Without the fix it had not ended after two minutes. The original script now frees the 47 MiB in its first call.
