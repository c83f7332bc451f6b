# A repeated drop took a newer index

An outside test of the clients lost the reply to `index drop` while a colleague built a new index of the name. The repeat dropped that one too.

The client read a fresh instant for each attempt, which made an old request new. Keeping the first instant would fail every repeat after a takeover. So after reading the instant, the client now checks its subject (`IndexSubjects`): the same plan instant for a drop, abort or limit, no other limit, and no drop of the name for a creation. A drop then counts as done, and the others as unknown. It costs one more read for each attempt, and needs nothing new of the server.

A review also suspected a kept writer. One that uploads through a server did write into a later table of the name, and now sends its table's id. Its nulls in a column that was added later are no bug: an upsert replaces the whole row, and the manual says so.

Tests: `FailoverTest.aRepeatLeavesANewerIndexOfTheNameAlone`, `aRepeatDoesNotBringADroppedIndexBack`, and `CommandsTest.aKeptWriterDoesNotWriteIntoALaterTableOfTheName`.
