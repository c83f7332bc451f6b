# Twins of what records deletes

## The problem

The loss of one small object made a table unreadable, and the only way on brought deleted rows back (known bug `operator/43`). A lost data file loses rows that its owner can often send again.
A lost vector returns people who asked to be erased, and nobody knows which. A plain delete is recorded in three places in turn, and each had one copy.

## Options

| Option | Verdict |
| --- | --- |
| The sequencer copies each such object later, and cleanup waits for that | No writer changes, but all of the delete log passes through one server, and a loss before the copy has no mend. |
| A second slice in each reference | It needs a feature level, a migration, and 100 more bytes for each vector in the state. |
| Both copies in one object | It helps against rot, and not against loss. |
| The same bytes under the same name with `.twin`, written by whoever writes the first | Taken. Nothing in the state changes, and with several data stores the two names are placed independently. |

The keys of deletes are uploaded side by side, so a commit has no more round trips in turn. Parts of rows get no twin, since their keys are read again from their file. Workers put a pack or a shard twice, one after the other,
which adds one put's time to each step of settling and folding, and to the import of an Iceberg table that has deletes. That was not timed.

## Reading

The first plan was to let a read fail, report the object and have the sequencer mend it, as for key sets. But lookups, plans, exports and five kinds of task each have their own way with damage.
So the three readers fall back themselves, below all of them. Three things were not obvious:

- A bad sector gives the error of an outage, and not of damage. Without a fallback for that too, an operator could have given up a vector whose twin was sound.
- A shard's head is cached with sections that are checked only when they are used. So the fallback is also needed for each section.
- A visitor of keys cannot be given them twice. So a stretch of blocks is checked before the first is opened.

## Mending

A fallback hides the damage, so something must look for it. `repair` reads both copies of everything. The sequencer reads 32 objects every two minutes, and begins again at most once an hour.
That is 23,000 objects a day, at 64 or more reads a round. A listing would find a loss sooner, but no rot, and its cost follows the table. The same rounds give twins to the objects of earlier releases,
and to the deletes of older Java writers if they stay in the tail that long.

It needs no feature level: a sequencer of 0.4.0 takes twins for garbage, and they come back after the upgrade.

**Tests.** `TwinsTest` loses and rots each copy of each kind. The simulation counts twins among the objects that a state needs, and some seeds end by losing one. `LostDeletesTest` now loses both copies.

With several stores the two copies were later [kept apart](stores-that-are-away-or-lost.md), and the keys of rows got twins too.
