# A late creation outlasted 16 tables of its name

**Found by** an outside test of recorded histories. After a name had had 16 more tables, a late copy of a creation with `Tidemark-Request` brought its dropped table back.

**Cause.** The request's tag ends its table's id, and only the newest 16 entries of the catalog were searched for it, since each costs a read.

**Fix.** Before a creation pushes an entry out of those 16, it copies that entry to `catalog/@older/NAME/ENDING`, where one request finds it.

**Cost.** From a name's 17th table on, a creation takes three more small requests, and leaves one more small object.

**Test.** `RepeatedRequestsTest.aLateCreationIsKnownAfterManyTablesOfItsName`.

**Left.** A server of 0.3.0 makes no such copy, so each table that it creates during an upgrade leaves one old entry unfiled.
