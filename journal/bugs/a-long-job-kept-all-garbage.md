# A long job kept all the garbage that came after it

**Seen** in [a run of twenty minutes](../runs/a-fast-source-for-twenty-minutes.md) at 120,000 upserts a second. A comparison with the source held a pin for seven minutes, and the store grew by 4 GB a minute.

**Cause.** A round of cleanup waited for every pin from before its marking, since such a job works on an earlier state. The next round waited for that one. So all that merges wrote and replaced during the job stayed, though the job's state could name none of it.

| Option | Verdict |
| --- | --- |
| Keep exactly what the pin's state names | The sequencer does not have the state of another server's read, and it would take a pass over all files. It would also take the scratch of comparisons and verifications, which lies under their state's instant and is named by nothing. |
| Let every pin hold only its own instant | Wrong. A deletion, a final check and a backup go on to later states, and a verification first waits for settling. |
| **Keep what was begun up to the job's last state** | Chosen. An object's name has the pin or the instant on which its writer began, so no earlier state names it. What stays is bounded by what the store had then. |

**Fix.** `Sweep` deletes at once what was begun after the last state that any earlier job reads. For the rest a background round waits half an interval, and then leaves it to a later one. A requested round still waits to the end.

- A comparison, a count of duplicate keys and a compaction read only the state of their pin.
- A verification tells its last state with each renewal of its lease. Until then, and after a takeover, its pin holds everything. If it has to go on to a later state, it takes a second pin.
- All other pins hold everything, as before. Most last for seconds. A deletion by a condition and a purge can be long, and a backup takes a pin only for its last pass.

No rule of what is garbage has changed, so a mistake here could fail a job, but could not take what a retained instant needs.

**Tests.** `LongPinTest`, and the mutations `pinned-inputs`, `pinned-past`, `pinned-scratch` and `pinned-later-state`.
