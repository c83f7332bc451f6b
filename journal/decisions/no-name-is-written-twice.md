# No name is written twice

## The problem

[The log by terms](the-log-by-terms.md) trusts one listing to show what was there throughout. MinIO with several drives breaks that for an object that is being put again: on four drives a tester saw 89 of 7,197 listings lack one name of a pair, and 2 lack both.
Release 0.6.0 put names again in four ways: its own repeat after 0.3 s, the SDK's retries, a second creation or sealing that wrote the origin, and a trim that overwrote a fence.
Nodes of 0.6.0 must go on beside the fix at level 6. They read a slot only under its two names, and pass over any name that they do not know.

## Slots

| Option | Verdict |
| --- | --- |
| Make both names conditional, and repeat them | MinIO locks the name of a conditional put that stalls, also for readers. That was the 30 s stop which the log by terms had ended. |
| A repeat goes into a new segment, as a fence's does | Wrong. The new fence says that the log ends before the slot, which a reader may have shown already. |
| The sequencer takes over from itself | Safe, and old nodes can read it. But each slow put would cost six round trips, and a store is slow just when it is busy. Not built. |
| New names only, each sent once | Level 6 would have nothing left to try. And a proxy that repeats puts, as nginx may, could still hide both names. |
| **The first name is plain and sent once, and all others are conditional** | Chosen. The first is never locked, so readers ask it first, and the others only once they are listed. One of any two copies is safe from every repeat. |

A repeat takes a new name. Below level 7 it is the second name's conditional put until one of the pair is stored, and only then a new name. So at level 6 a table waits for a takeover if the bodies of both first puts stall, or if the second's stalls and the first is lost.
Ballots needed no level, since their folder's name had a number to spare. The origin, the marks of holes and the lists of released files became conditional. Witnesses, checkpoints and the catalog were so already.
On four drives, none of 1,010 listings lacked a name whose conditional put was being repeated.

A successor copies a last slot that has one name before it writes its fence. Beside the fence would be quicker, but if it died between the two, the next successor would not look.

## Trims

A key has to be destroyed, and its name has to stay taken, or a late copy of its put would bring it back. So something is overwritten.

| Option | Verdict |
| --- | --- |
| Keys as objects of their own, so that fences never change | It needs level 7, so level 6 would need a second remedy, and that one alone is enough. It also costs two more lasting objects for each segment. |
| A mark beside each fence | A mark that lands before its fence looks like a hidden fence. |
| A reader distrusts a listing whose last fence is blank | It rests on keys being destroyed oldest first, which a fence that lands late breaks. |
| **A trim marks the segment that it keeps, before it overwrites** | Chosen. A fence that a first listing misses was overwritten after that mark was stored, so the second listing shows a later segment. |

So a trimmed fence is still written twice, but nobody needs to see it. The read of a sealed log has only one listing, and now also wants no later ballot. Deposed sequencers and successors go by ballots, which never change.

## The model

`HIDES` lets a listing leave out a name that is written beside it. These are the new cases of `journal/models/cases.txt`.

| Case | Result | States |
| --- | --- | ---: |
| A repeat under the same name, as in 0.6.0 | **Forks** | |
| A repeat under a new name | Holds | 2,108 |
| Trims that overwrite, two writers | Holds | 3,389,491 |
| The same with one writer and two reads | Holds | 19,914 |
| The same with a second term and a read, after a whole first term | Holds | 4,520,682 |
| That case with no mark | **A stale read** | |
| One lost object, and no copy of a kept slot | **Loses the slot** | |
| One lost object | Holds | 226,326 |

With `HIDES` a trim deletes all its slots in one step. When it took them one by one, the cases with two writers had not finished after 20 million states. The case with a read from the very start had not after 34 million.
The model has no levels and no further names: a late copy stands for them. The look for a later ballot has no case there, and `TermsTest` shows it.

## What it costs

- No round trip for a commit, a takeover or a read: `LogBudgetTest` is unchanged. The time of a conditional second put was not measured.
- A takeover that finds a slot with one name makes four more requests in turn. A slot whose first name is missing costs its reader a listing.
- Each trim leaves one more tiny object for good. A node of 0.6.0 lists twice where the newest segment has a mark and no slot.
- A slot's first put has no backoff of the SDK. Its repeats, which are conditional, do.
