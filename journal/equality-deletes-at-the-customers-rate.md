# Equality deletes at the customer's rate

`bench customer` follows a source whose writers upsert 9,000 keys a commit, with deletes that apply to every partition. Lookups failed for minutes, and did so once the key index was ready.
All figures are single runs on four shared cores, with 100 files of 540 MB, a quarter of the standard rate and S3's delay.

I expected the scans before the index to be the trouble. The tasks' log showed otherwise: a round that scanned all 13 million keys took 9 s, and the two that used the index spent 58 and 91 s in the sequencer.
It looked up 10,000 keys at a time, in turn. Each lookup read nearly the whole hash index, and fetched every hit's key to confirm it, which a worker then did again.

| Change | Effect |
| --- | --- |
| Workers probe a hash index with all of a round's hashes, through the copies that settling uses | That step takes 0.1 to 0.6 s. The sequencer reads no data file. |
| A sorted index is asked in the keys' order, eight lookups at a time | Not measured. No two lookups read the same blocks. |
| Up to 64 small files are read at once, not 8 | Reading a round's delete files fell from 0.6 to 2.0 s to about 0.3 s, in rounds that were also smaller. |
| A filter of hashes before the map of keys | Not measured by itself. |
| A round is cut at a million keys | 64 commits had 576,000 keys, over the old limit of 500,000, so a table that lagged scanned everything despite its index. |
| A scan is given up once an index can do its work | Not measured by itself. It matters where a scan takes as long as a build. |

Together they took the first lookup from 70 s to 16 s, and the errors from three to none. A steady round takes 4 s.

Quicker rounds then scanned more often during the build, and the share of the table that the job read rose from 1.7% to 2.3%. So the follower no longer starts such a round by itself while the index is being built at full speed.
A read still starts one. Holding reads until the index is ready would save more, but a build may need the follower to explain a file that the source has expired.

At the standard rate, on 36 files and the same four cores, the table was 11 s of work behind when the writers stopped. Before, on five cores, it had been 124 s. No lookup failed, but the first took 32 s.

## What is left

- Of those 4 s, 2.5 go to confirming hits: an old key costs a page of its file. Tables of our own log such a delete in doubt and confirm it on reading. A vector cannot say that.
- A source that has equality deletes when the following begins costs one read of its key column, which is 0.5% here. With the builds' 0.6% that is over the budget of 1%. Only building the key index within the take-in would share the read.
