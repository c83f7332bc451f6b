# One wrong clock deleted the rows that a drop keeps

**Found by** a tester of the operator's tools. With one server two days ahead, the rows that are "kept for a day" were gone after 15 s.

**Cause.** Each server compared the marker's time with its own wall clock. It is the mistake that retention had just been cured of.

**Fix.** `KeptTimes` adds up what servers' monotonic clocks measure between their visits, and notes the sum in the store. Visits go on for as long as the rows are kept, at most 21 minutes apart.

Our first try counted the visits, whose pauses double. It failed at once in the simulation: two servers with different clocks each take the other's entry in the agenda for due, and ran through all 15 visits in seconds.

A second tester saw rows go after 93 s where `erase_seconds` was 80, since a server's first visit counts nothing. Pauses now also stay under a sixteenth of that period. Only the tester's script checks this.

**Cost.** A kept table gets about 75 visits where it had 15, each with three more requests. Each visit to any dropped table makes one more listing. Downtime does not count, and servers that all restart more often than every 21 minutes count nothing.

**Test.** `KeptDropTest`, with one clock two days behind or ahead.

**Left.** A server of 0.3.0 knows no marker and deletes the rows, so the guard holds only once all servers are upgraded.
