# Servers that had died were called for ever

**Found by** a tester of large estates (`estate/04`). Over a minute after four servers had been replaced, two nodes opened 203 connections to their addresses in 10 s.

**Cause.** Only a server's own orderly stop took it out of `nodes/`.

**Fix.** A server removes an entry whose server it has not heard in 45 rounds of greetings. It counts rounds, so its own pause is no silence. A live server enters itself again within 10 s, and is then left alone for an hour. Meanwhile the workers that it answers stay with it.
A worker that finds the directory empty used to list it five times a second, and now slows to once in 2 s. Connections to other nodes are closed after one or two idle minutes.

**Test.** `SilentServersTest` has the rule. Only the script covers it on real nodes, where it now counts no connection.

**Cost.** A server that one other cannot hear is missing from the directory for up to 10 s in an hour. A purge in those seconds does not ask it to erase its disk cache, and a search for a lost panel does not ask it either. While no server runs, nobody removes an entry.
