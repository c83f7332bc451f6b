# Bugs that the simulation found

Seeds change their meaning with every change to the product, so each bug is given by its steps.

| Bug | Harm | Seeds that hit it | Fix |
| --- | --- | --- | --- |
| A key is deleted from an empty table, and then a first import brings it. The import carries no keys, so the tail's last write of the key was the delete, and a lookup by record key stops at the tail's last write. | **A missing row** in lookups by record key, until the next settling. Scans were right. | 1 of the first 100 | A first import empties the tail. No file precedes it, so those keys could kill nothing. |
| A sequencer pauses in a requested compaction. Its successor's fence ends the pin, and cleanup deletes a key set that a worker then asks for. | The user was told that the table is damaged. | 1 in 2,000 | A command that meets damage first confirms that its server is still the sequencer. If not, it is repeated on the successor. |
| A backfill task fails while another is being submitted. The second is withdrawn, and the build happened to wait for that one. | An internal error took the place of the real cause, so that attempt neither sorted the damaged piece again nor failed the build. | 1 in 2,000 | A job always throws its first failure. |
| A column's record lands, and the reply to the put is slow. A follower shows the column, a writer registers a file that has it, and the sequencer checks the file against its own older state. | A valid commit was rejected as `invalid`. | 2 in 8,000 | A rejected commit is repeated if the confirmed schema is not the one that it was checked against. |
| A writer uploads after a dropped table's objects have been deleted. | The objects stayed until a server restarted. | 12 in 467, once tables were dropped under faults | Servers sweep a dropped table again after 10 s, and then at doubling intervals of up to a day. |
| A lookup asks for two record keys that share a hash. The tail shows that one is deleted, which leaves one key, so the shortcut for hot keys applies: keep only the newest candidate. That was the deleted key's row, and it passed the check because it matched the lookup as a whole. | **A missing row.** It came with a speed-up, after 26,500 seeds had passed without it. | 1 in 685 | The shortcut applies only when the lookup itself names one key. |
| A server shuts down, and the delete of its directory entry is delayed until after it has restarted and added the entry again. Workers drop it, while it goes on sequencing. | No build, settling or cleanup made progress until the next restart. Answers stayed right. | 1 in about 60,000 | A server looks for its entry every 10 s, and adds it if it is gone. |
| A server uploads the keys or entries for a commit, its clock jumps ahead, and cleanup voids that upload before the commit is decided. | The writer heard `expired` for a fresh request. Nothing was lost or doubled. | 1 in 97,000 | Only the caller's own parts and files can expire a request. Otherwise the server prepares it again. |

Two of the eight have one cause: **a sequencer's own state is not the log's end.** It can be behind its successor, and even
behind its own followers. The log already confirmed every refusal made under the lock. Errors raised before or beside the
lock needed the same.

## What mutations taught

- We believed that masking made deduplication by address needless, since no file is covered twice. It does not. When two
  keys share a hash and one lookup asks for both, the tail gives the first key's row, and the run gives it again as a
  candidate for the second. The control run of a mutation showed this.
- Random keys never share a 48-bit hash, so no seed could notice a missing confirmation. A birthday search over 60 million
  keys gave colliding pairs in seconds, and every run now writes them.
- We expected the lowered boundary to need a scripted test, since it takes a paused cleaner and a paused writer at once.
  One pause of the sequencer gives both, because it is its own log's cleaner.

## 100,000 seeds on settling by key

On `1b1e8bdd`, eight seeds failed in two ways. Runs of 2,000 seeds had found neither.

- **Seed 29811 and four more:** a repair left a run with no shard, and settling threw on it in every round. It now passes over such a run.
- **Seed 61763 and two more:** `verify` counted too few duplicate keys, because a damaged run had turned imported files into debt, and duplicates are found through entries. It now refuses until they are indexed.

On `6b5895ae`, 99,996 seeds passed. In the other four the auditor itself met that new refusal, and three of them reported it as a second history, because the error stopped the oracle in the middle of a slot.
The auditor now accepts the refusal, and only while an imported file is debt. Those four seeds then passed.
