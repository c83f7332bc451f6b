# A drop forgot its last requests, and a fast clock forgot them all

**Found by** an outside test of recorded histories, as a lead from reading the code.

**How it showed.** Six writers committed files while their table was dropped. Late copies of their acknowledged commits then replaced a newer row in the next table of the name, in 14 of 15 tries. With no race, a clock that was 25 hours ahead while the next table was made had the same effect.

**Cause.** `ForerunnerRequests` saved the ids from the state at the drop's arrival. It ignored and deleted them by the wall clock of whichever server looked.

**Fix.** They are saved again from the dropped state, before it is emptied and before the name can be taken. The guard reads no clock. The ids are deleted at the dropped table's last visit, and only if that server's clock also says that a day has passed.
The count of visits alone would not do: another server whose clock is ahead calls for all of them within minutes.

**What remains.** If a server of 0.3.0 empties the table first, only the first save exists. If one makes the last visit, the ids stay until a later table of the name is forgotten. A clock that jumps ahead before each of the last visits can still shorten the time.

**Cost.** The ids are refused for about two days, where it was one. A drop takes one more put and two more listings, and a commit under a remembered id one or two HEADs.

**Test.** `EarlierTablesTest`.
