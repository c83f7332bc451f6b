# A lost slot was taken for the log's end

**Found by** an outside test of damaged stores. The loss of the newest slots was a known limit.

**How it showed.** With the last slots deleted, a restarted node served one of two acknowledged rows. A paused server took a hole of two slots for the end, answered with 1 row of 4, and then committed inside the hole.
With a table's catalog entry lost, the table was "not found", and a new one took its name.

**Cause.** One absent object meant "the end" or "no table". Only a loading server listed the slots, and nothing at all recorded that the last slot had existed.

## The fix

- After each slot the sequencer writes `witness/TABLE/~N` to the main store, beside its check of the boundary. It is written after the slot and read before the log, so it raises no false alarm. A restore by the runbook removes newer witnesses with the newer slots. Release 0.3.0 never lists that folder.
- `LossCheck` asks the witness on loading, before a fence, and when the log has not been read for a second. It lists the slots on loading, before a fence and for a resting table, which finds holes among the slots of 0.3.0.
- A name that the catalog gives to no live table is looked for among the live names (`LostEntries`). That also catches a lost newest generation, which used to reveal its dropped predecessor.
- A lost entry of the agenda is written again from the live names. The list of namespaces has a witness too.
- The lead "a lost boundary hides a trim" was true: a paused sequencer acknowledged a commit in a trimmed slot. After a gap of a second it now also checks that no checkpoint has passed its slot, and readers find the trim by its checkpoint. The next trim writes the lost boundary again.

My first rule for that was "the oldest checkpoint marks the trim". The simulation broke it within 400 seeds: the paused sequencer woke, finished writing an older checkpoint, and then trusted its slot.

## What no witness can catch

Suppose that every store returns to its contents at an earlier moment, and no process remembers anything later. The nodes then read exactly the bytes that they would read had the later commits never been made, so any rule that
reports damage here also reports it for a sound cluster. A restore from a backup is that very case, and must work. The same argument covers the last slots being lost with all their witnesses.
Only memory outside the stores can tell, such as the instant that a writer was given.

These are missed by choice, since closing them would tie each commit or read to another request:

- A last slot that is lost before its witness lands, if the sequencer dies too. With one store the reply waits for the witness, unless that takes over 250 ms. A log store has [a witness of its own](a-follower-missed-a-slot-lost-at-once.md#with-a-separate-log-store) for that.
- The last slots of a sequencer of 0.3.0.
- A catalog entry that is lost with its live name. With over 1,000 tables the list of names is kept for 10 s, so a table that is younger is not covered yet.

## Memory outside the stores

Each server now notes the newest slot of each table in its `--dir`, and a load that falls short of the note is `damaged`.

| Option | Verdict |
| --- | --- |
| A synced note that commits wait for | A busy or hanging disk would stall commits, for the sake of a cache. |
| A note each second | It misses the last commits, which are those that get lost. |
| Void the notes at a clean stop | The old way of giving up slots would go on working, but a loss during the stop would be silent. |
| **One thread overwrites 57 bytes, starting beside the witness** | Chosen. It takes no request to a store, and nothing waits for it. |

My first note had only the slot's number. But followers lag the sequencer by a ping, so after a crash of all servers one of them could fill the lost slot with its fence, and every note was satisfied. Now the note has the slot's token,
which takes one GET at a load. And a former sequencer that misses its commits answers pings with their instant, so the others neither take over nor answer. Writing its note back as a witness would do that too,
but after a snapshot of the store's disk it would leave one to delete by hand for each table.

A note counts only in its [era](a-restore-uses-instants-again.md), so a restore voids it. Giving up slots by hand looks exactly like this loss, and so now needs `tidemark restored`.

The Java client remembers the highest instant of each table whose id it knows. Sending that in a header would make a follower confirm the log twice whenever a client reads its own write. So the client compares for itself, and asks for
the table only after a reply has gone backwards. A commit that shows the loss has happened all the same, so it is reported as done and the next call fails.

**Left.** A server that starts well before the last sequencer goes on from the shorter log. A client sees nothing once the log has grown past its instant again.

## Cost

Each slot takes one more small put, and with one store a commit waits for it in place of the shorter check of the boundary. Every 64 slots take a listing and a deletion. A read after a second's quiet takes two small listings side by side, or three
for a resting table, and such a commit takes one. An unknown name and a creation each take a listing of the live names. Loading a table and taking it over now need the main store.

## Tests

`LostObjectsTest` and three cases of `ManyTablesTest`. Each simulated run now ends by losing the newest slots, a boundary or the catalog entry (`Losses`), and `LossMutations` removes the rules.
