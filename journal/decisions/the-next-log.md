# The next log

This is the plan, and [the log by terms](the-log-by-terms.md) is what was built. The model of names by term below is `journal/models/terms.pml` as of ac2cbfeb.

## The problem

On a self-hosted store a slot takes four round trips in turn, and `SlotWriter.write` has eight ways to return false. Boundaries, copies, claims, drafts, holes and pause requests each mend one consequence of the same fact: rival sequencers write to the same name.
MinIO locks a name whose put has stalled, so one stalled put can stop a table for 30 s. The budget is two round trips for a locked step, and one for a fresh read.

## The models

`journal/models` has both in Promela. `xargs -L1 ./check < cases.txt` explores every state of each case with Spin, in about eight minutes on two cores.

The store is as bad as we may assume. A listing is not atomic and has no order: it shows what was there throughout, and any part of what came or went meanwhile. Objects vanish, puts land again later, the address changes to a blank bucket and back, and any process pauses anywhere.
The judge asserts that all acknowledgements and answers lie on one history, and that no read is older than an acknowledgement or an answer from before it began. The bounds are small: three terms of two slots, or four slots.
Witnesses, checkpoints' contents, stalled locks and progress are not modelled.

## Names by term

All of a table's log is one folder, listed newest first, behind an object `origin` that is written when the table is made.

| Step | Requests | Turns |
| --- | --- | --- |
| Commit | Put the slot and its twin. List the top, and see the origin, both of them and no later term. | 2 |
| Takeover | Put the fence if absent, and a name with one's own token. List, and see no other token and no later term. Read the newest slot, and commit a first batch after it. | 5 |
| Trim | Begin a new term, and after its first slot delete the slots of earlier ones. Fences stay. | 1 more, once |
| Fresh read | Ask the sequencer for its last confirmed slot. Beside that, list the top, and see the origin, no later term and no mark on a later slot. | 1 |
| The same with a silent sequencer | List. If there is a new slot, read it, and put it again with two marks. List once more. | 2 or 4 |

| Case | Result | States |
| --- | --- | ---: |
| Three writers | Holds | 1,586,349 |
| Two writers and two reads | Holds | 1,019,446 |
| Trims, with two writers | Holds | 9,262,008 |
| Trims and a read, with one writer and no twins | Holds | 4,564,529 |
| The same with two terms, and a late put or a second writer | Holds | 106,091 and 819,736 |
| One lost object and a read | Holds | 9,006,921 |
| One lost object and two reads, with two terms | Holds | 39,635,664 |
| Two swaps of the bucket and back, and a read | Holds | 9,441,716 |
| One swap and back, and a lost object | Holds | 159,167 |
| Two lost objects | **Forks.** The witness must stay, to notice that. | |

Each of these rules was taken out, and the model then broke: the check after a put, the twin, the origin, the token, the fence's condition, lasting fences, the reader's listing, its second listing, and its marks.

### What we had wrong

- **A slot beside its predecessor does not prove the bucket.** A blank bucket can hold a stray slot, and a successor that fences there builds on it. Only an object that nobody writes again proves it. We saw this while writing the model, which forks without the origin.
- **Put-if-absent does not make a term one's own.** The winning put may have gone to a blank bucket, or the rival's fence may have been lost, and a listing does not say whose a name is. Hence the token.
- **One listing cannot show that nothing is new.** While it runs, a slot can be written and missed, and the one before it be trimmed and missed too. So evidence of absence must rest on names that are never deleted. That is why a trim begins a term: it makes fences do the work of boundaries.
  This model has too few slots in a term to show that rule's need, but the other one shows the race.
- **Asking the sequencer lets reads go back.** A server that could not reach it may have shown a slot that it has yet to confirm. So that server marks the slot first. With one mark and one lost object a read still went back, so there are two.
- **Reads cannot cheaply go on between a fence and its first slot.** We let a reader answer there after three listings, in 8071e242. The model found two trims that hid every newer slot from two of them. Each mend needs one more listing or a later trim, so reads wait, for three round trips.
- **Asking for the next fence by name** would spare AWS its slow listing, and holds with no loss. One lost fence then forks the log, which today is noticed. It would need a second fixed name, and terms with no gaps.

## Today's names, folded

A sequencer puts slot N if absent, and then its twin beside one listing, which shows the origin, the slot's tag and no later boundary.

| Case | Result | States |
| --- | --- | ---: |
| Two writers and two reads | Holds | 139,592 |
| Trims, with two writers | Holds | 101,709 |
| Trims and a read, with one writer | Holds with a second listing, and is stale without | 115,212 |
| One lost object and a read | Holds | 1,319,906 |
| Two swaps and back, and a read | Holds | 8,143,204 |
| One swap and back, and a lost object | **Forks,** since nothing shows the twin's bucket. With the twin in a turn of its own it holds. | 216,500 |

## Which to build first

| | By term | Folded |
| --- | --- | --- |
| Turns of a commit | 2 | 2, or 3 to be as safe |
| Turns of a fresh read | 1, with a call to the sequencer | 2, unless it borrows that call and its marks |
| A stalled put on MinIO | Locks a name that nobody else needs | Locks the name that every successor needs, so drafts and holes stay |
| A sequencer that never rests | Is fenced at once | Wins every race, so pause requests stay |
| Needs of the store | Listings that see acknowledged puts | Those, with tags that tell contents apart |
| Upgrade | A new layout, so a migration | None |

Names by term delete the guards, and the folded design keeps most of them. So the first is the candidate, and the second its yardstick.

Four things are left for the real code.

- A slot's put can land after a purge, and bring an erased value back. The stubs that stop that today need slots to stay conditional puts.
- A locked twin can block a successor's read of that name, so it must read both names side by side.
- A listing takes AWS 50 to 100 ms, and costs as much as a put. Readers must share it.
- A folder's listing has no order and no limit, so each term needs a folder of its own there.
