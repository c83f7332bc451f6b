# Every start with no running peer skips instants

A disk that goes back to a snapshot, or a bucket under Object Lock that goes back to old versions, is a restart in every byte. If the servers' `--dir` was lost too, a held instant named other rows (`operator/75`, `operator/90`). Three rounds of detectors had each left such a case.

| Option | Verdict |
| --- | --- |
| More detectors | The two cases have the same inputs. |
| Skip at every takeover | [Tried earlier](../bugs/a-restore-uses-instants-again.md). Every failover made instants jump. |
| Begin an era at every such start | It voids the servers' notes of slots, which show lost commits exactly after a restart. |
| **Skip to the clock within the era** | Chosen. A rolling restart skips nothing, and 0.5.0 can read both the era's record and the fence. |

A table skips in the fence that it writes anyway when it wakes, so resting tables get no work. A start takes four more small requests. New tables begin at the skipped instant, which also lies above any table that an old release dropped without a note.

## What it would have cost

We expected a change of ten lines. These went by the belief that a skip is rare, and means a restore.

- **Times.** A restore loses the time from a table's last event on, which for an idle table is weeks. But even a store that went back is whole up to its canary. So the canary now holds its time, each restart is noted in `layout/restarts/`, and only the outage is refused. A restore that shows begins an era, whose list is empty, since a log may have been cut back further.
- **The Java client** took a higher instant as proof that its own still existed, and `restored_instant` as the operator's word. That field stays the last real restore's, and a leap of 10,000 instants makes the client look at the table's `skipped`, which costs one request.
- **The search for a late copy** counted one instant for each record, so after a skip it read the whole log and found records from before the request.
- **Resting** took the skip for work, and settling did not count it as a new term.
- **The timeline** shows a restart as a fence, and not as a restore. At first that went by the list of restarts, which lacks those of a peer that started later, so two servers could disagree.
- **The history check** drew instants from the whole retained range, which is nearly all gap after a skip. It then draws among those that replies have named.
- **A new cluster** would have had instants of 16 digits whenever two servers started together. Nothing is skipped while no server has stopped and no table was made. A snapshot of that state is as good as an empty store.

## What went, and what stays

The list of a bucket's known endpoints in each era is gone, and so is the guess from slot notes that a backup of 0.4.0 was restored. The canary's arrival, its place and the note in `--dir` stay: they void the notes of slots, and a replica or a file-by-file backup is not whole up to its canary.

`operator/93` stays. A snapshot from seconds before a kill has the canary that the server remembers, and is the same as a loss of the newest slots, which must be `damaged`.

**Tests.** `ErasTest.aStartWithNoRunningPeer…`; in `SetbackTest`, `aRestartLosesNoInstant…`, `aSnapshotOfTheDiskUsesNoInstantAgain` and `aClientRemembers…`; the simulation's `Setbacks.goBackUnseen`, with the mutations `restart-skips` and `restart-keeps-notes`.
