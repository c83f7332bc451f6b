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

## That was not enough

On 1,200 files and 18 cores the table still fell behind, and its first lookups got `unavailable`. I blamed the scans before the index again. The arithmetic says otherwise.
About 3% of 60,000 keys a second hit an old file, and confirming one read its row group's key chunk of 540 KB. That is up to 1,800 requests and 1 GB a second, for as long as the table is followed, whatever the cluster's size.
The benchmark's folder allowed 495 requests a second.

| Option | Cost | Verdict |
| --- | --- | --- |
| Trust the 48-bit hash | At 30 billion rows one new key in 9,000 has an old row's hash, so four live rows would die each second. | No |
| Keep 128 bits in the index | 16.5 bytes a row in place of 6.5, in the build, the runs and the workers' copies | Not built: it slows the main job |
| A side object of digests for each file | 16 bytes a row to write, and still a request for each hit | Not built |
| Log the hits in doubt, as settling does | A file's keys are read when one row in 256 is in doubt: 2.7 MB for 512 hits, a hundredth of the bytes | Built |

The delete log, its merges and folding needed no change. What did:

- **Two writers of vectors.** Folding and the follower both write whole vectors. A lock would hold the follower for a fold of minutes. Dropping a fold that lost the race could starve a file that gets position deletes in every round.
  So the follower's vector takes over the file's logged deletes, and a fold that comes later is ignored. No file gets both a vector and doubts in one round.
- **Readers do not read the key.** On our own tables the record key is fetched with the row. A source may drop or retype its key column, and a row in doubt is nearly always dead, so here the check reads the key alone, before any wide row.
- **Hot keys.** A followed table's key need not be unique, so a lookup cannot stop at the newest version. But a row whose doubt names the sought key either has that key and is dead, or has another and is not wanted.
  That fails only if two sought keys share a hash, which the mutation `follow-sought-keys` shows. Each write of a hot key also hit all its dead versions again, so the follower remembers how far its last delete reached.
  At first it remembered that by the key's digest alone. When a source went on to delete by another indexed column, a value that had been hot in the first one was taken for dead, and its row stayed.
  Reading the code found it. Some 80 random histories against a model had not, since none had hash indexes on two keys. What is remembered now names its columns.
- **Covering indexes** promise no read of a data file, and do not hold the source's key. A table with one still confirms each hit at once.

## The take-in read the keys, and the build read them again

I first meant to build the key index inside `follow`. The user's own two builds would then have needed a second pass, and a way to adopt the first index.
Now `follow` records the files and returns, the table refuses reads, and the deletes come through the index when its backfill ends.
They are stamped with the instant of the take-in, so that instant can still be read. Going straight to the source's newest snapshot would have been quicker, but would have expired every snapshot of the build.
The final check waits until the backlog is worked off, or `ready` would have meant a table that cannot answer.

On 160 files, three shared cores and a quarter of the standard rate, in one run, the job read 0.65% of the table, where 36 files had given 1.65%. No lookup failed.

## At full size the builds end, but no run was checked

Three runs of b584c7a2 followed 1,200 files under standard ingest, with one server and two workers on 18 cores of an AMD EPYC. Each was stopped at a limit of 235 s, before its summary, so these figures come from its progress lines.

| Seed | 15677 | 4189 | 951 |
| --- | --- | --- | --- |
| Beginning to follow, s | 4.9 | 5.0 | 4.4 |
| Both builds, s | 36.4 | 27.6 | 27.9 |
| Of that, from `closing` to `ready`, s | 27.3 | 17.7 | 18.1 |
| The builds' core-seconds | 172.7 | 159.8 | 148.4 |
| From the writers' stop to the limit, s | 106 | 110 | 119 |

Imports ran by turns with these. They built in 20.4, 15.0 and 15.4 s, of which `closing` took about 0.6 s. So the followed builds lose their time in that phase, which fits the final check's wait for the backlog.

The imports had verified both indexes 72 to 81 s after their writers stopped. No followed run had verified either by the limit. The benchmark waits for a fresh read, for its lookups and for the indexes to drain before it verifies,
and the output does not tell which step took the time. So these runs do not show that the table keeps up, that its lookups succeed or that the job reads under 1%. That takes a run with a longer limit.

Each run printed `FAULT: This server no longer sequences the table` at 237 s. That is after the signal to stop, so the shutdown is the likely cause, but this was not confirmed.

The time went to [the comparison with the source](verifying-in-one-pass.md). [The backlog](the-backlog-of-a-followed-build.md) has an entry of its own.
