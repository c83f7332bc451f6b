# The log by terms

[The plan](the-next-log.md) had a model and no code. This is what was built, and where it differs. docs/architecture.md has the protocol.

## The problem

Rival sequencers put the same name. So a slot took four round trips on MinIO, one stalled put could stop a table for 30 s, and a fresh read took two or three.
The roofline is two round trips for a slot, since a writer must look after it has written, and one for a read. AWS had one for a slot, with a condition that locks names elsewhere.

## What a second reading of the plan changed

| The plan | Built | Why |
| --- | --- | --- |
| A conditional fence, and a name with the owner's token | A ballot whose name has the token | Then no two writers ever share a name, and the token orders rivals. The condition was only there for shared names. |
| A reader that cannot reach the sequencer puts two marks | The sequencer answers once its slot in flight is confirmed | Marks made reads write, so they would fail on a full store, and every tool that opens a log would leave some. The price: a read that meets a commit in flight waits for up to one more round trip. |
| Reads wait between a fence and the first slot | They go on if they know the last slot, or it has a witness | A successor that died there would have stopped all reads until the next takeover. The plan's counterexample needed trims with no lasting name, which segments now have. |
| A trim begins a term | It begins a segment of the same term | A new term needs a ballot and a listing, since a rival may lie between the two. No rival can lie between two segments. |
| The first slot names its parent | A fence does | A name then tells where the log ends, so a resting table needs no slot. It costs a takeover one round trip. |
| Slots stay conditional, for the stubs of late puts | Slots are plain puts, and encrypted | See below. |
| One folder for a term | Every counter is cut into two folders | A listing on a disk, or on MinIO's, reads a folder whole, and fences are never deleted. |
| The origin comes with the first term | Slot 1 keeps its old name | Servers at two levels must meet at one name when one gives a creation up and the other commits it. It also makes a new log an old one that was sealed at slot 1, so there is one way in. |

We first put the first slot beside its fence, to save a round trip. A swapped bucket could then leave a slot with no key on top of the real log, for good. So a fence is listed before any slot follows it.
That also means that every segment with a slot is part of the history, so a trim only follows the fences back, and needs no long listing.

### Late puts

| Option | Verdict |
| --- | --- |
| Stubs where a put got no answer, as before | Two windows stay: a try that the SDK repeated unseen, and a server that dies before its mark. Slots stay conditional, so MinIO locks them, and a purge waits for the lock. |
| A stub for every slot | Two more puts for each commit, and the locks stay. |
| **A key for each segment, which the trim overwrites** | Chosen. It needs no clock and no record of open puts. Only the fence is conditional, and its name stays taken. |

The key is no secret from anyone who can read the store. A late slot lies there as noise until the next thorough trim.
The price is that a slot cannot be read without its fence, and that one kind of object is now overwritten. Tests that search a store for a value try every key on every slot.

### What stayed

The witness and the servers' notes stay, since two lost objects fork the model. The witness is now written after the acknowledgement on a folder too, where the twin has taken its place as the second record.
A follower gets new slots from the sequencer, so following a busy table costs no request to the store.

### Rivals

A ballot deposes at once, so rivals can depose each other for ever. We first gave a successor 0.7 s or eight listings. `StepDownPolicyTest`, whose puts take 1.3 s while its listings are quick, then never got a sequencer: a reader sealed the log under each successor.
Now the wait starts again with each of the successor's names, follows this server's own puts too, and doubles with each unfinished term. A server that stops hands over with one slot of its own term, and not with a takeover.

## The model

`journal/models/terms.pml` is the built protocol. The plan's is in ac2cbfeb. A term there has up to three slots, in two segments.

| Case | Result | States |
| --- | --- | ---: |
| Three writers | Holds | 563,819 |
| Two writers and two reads | Holds | 746,715 |
| Three writers and a read, one slot a term | Holds | 20,109,435 |
| Trims, with two writers | Holds | 879,953 |
| Trims and two reads, with one writer | Holds | 26,552 |
| Trims and a late put, with a read or with a second writer | Holds | 42,160 and 1,460,526 |
| One lost object | Holds | 211,202 |
| One lost object and a read, two terms of one slot | Holds | 3,500,801 |
| Two swaps and back, and a read, two terms of one slot | Holds | 4,539,731 |
| One swap and back, and a lost object | Holds | 1,737,802 |
| Two lost objects | **Forks,** as planned: the witness notices that | |
| Trims, two writers and a read; three writers and a lost object | Not finished in 2.5 GB, and not in `cases.txt` | 21 and 16 million |

Eleven rules were taken out in turn, and each time the model broke. It has no witness, no checkpoint's contents and no progress.

The model's store may lose an object only once its twin can be listed, if anyone reads. Without that it breaks: a reader shows a slot whose twin is still on its way, the writer dies, and the one copy is lost.
The numbered log had the same gap, and it is among the assumptions. The plan closed it by having readers write.

Our first run of the new model broke in every case. The judge was at fault: it took the slot before the first term for the newest.

## Timing

[The folded design was built and timed](the-folded-log-timed.md) against this one.

| Round trips in turn, by `LogBudgetTest` | Numbered | By terms |
| --- | --- | --- |
| A slot or a locked step | 4 on MinIO, 1 on AWS | 2 |
| A fresh read | 2 or 3 | 1 |

The numbered log's counts are from the roofline of 0.5.0, and were not taken again.

### What it costs

- **A fresh read on a folder is ten times dearer.** One that nobody shares took 250 to 290 µs of CPU on the sequencer and 375 to 420 µs on a follower, against 24 to 40 µs. That was `Timeline.fresh` in a loop after 150 slots, twice, on a busy machine.
  A listing opens six folders. A vouched read needs only the first three names, and a follower could look for the next slot by name. Neither was tried.
  Timed alone later, with 50 slots in the newest folder, the listing took 143 to 166 µs, and one of three names 68 µs. So the shorter listing would save about a third of such a read, and leave it at about six times the old cost.
- A slot takes one more round trip on AWS, where a listing also costs twelve times a get. A server that is read without pause has up to five listings in flight for a table.
- Each takeover leaves four tiny objects for good, each checkpoint two, and each rest four.
- A checkpoint now first needs a fence. On a full store that waits under the lock, as a slot does.
- **The code is not shorter.** `log.terms` has 1,265 lines and `log.numbered` 1,327. The aim was about a thousand fewer. The writer is half the size, but names, keys and the reader's cases have taken the rest.

### The count of lines

The aim was 1,500 fewer in the log and the catalog than ef6a044d has, apart from what only the upgrade needs. **There are 841 more.** This is `wc -l` of the product's sources.

| | ef6a044d | Now |
| --- | ---: | ---: |
| `timeline.log`, with `Catalog` and `log.terms` | 4,383 | 5,212 |
| The eleven classes about names in `engine` and `node`, from `BareRequests` to `StagedTables` | 1,265 | 1,277 |
| `log.numbered`, which is not counted | | 1,327 |

All that the terms made needless is in `log.numbered`, and must stay while level 5 is served. A search for methods with no caller found none.
The rest of the aim rested on [the catalog as one log](the-catalog-as-one-log.md), which came out longer. Deleting the witness and the servers' notes would save about 600 lines, but losses that are noticed today would then pass.


## What keeps each property of a deleted guard

| Guard, still used by the numbered log | Property | Mutation | Test |
| --- | --- | --- | --- |
| Put-if-absent of a slot | One history | `later-term`, `ballot-first`, `dead-slot` | `TermsTest.aDeposedSequencerAcknowledgesNothing…`, `aSuccessorKeeps…` |
| Boundaries, claims of copies | A trim lets no deposed sequencer in, and hides nothing from a reader | `later-term`, `torn-listing`, `segment-kept` | `LogReportsTest.report13…`, `TermsTest.aListingBeside…` |
| Copies | One lost or rotten slot does no harm | `twin-read` | `TermsTest.anyOneObject…` |
| Drafts, holes, `LockedNames` | A stalled put holds nothing up | None, since it is speed | `StalledPutTest` |
| The claim and the read-back | Nothing is acknowledged in, or read from, a blank bucket | `slot-listed`, `origin-listed` | `BlankStoreTest`, for both logs |
| `RightOfWay` | A sequencer that never rests can be deposed | None | `SuccessionTest`, for both logs |
| The look after a gap | A lost successor is noticed | `lost-term` | `TermsTest.aDeposedSequencerNeither…` |
| The look for a copy | Reads do not go back | `second-listing`, `vouched-in-flight`, `vouched-term` | `TermsTest.aRead…`, `PanelTest` |
| `LatePuts`, deleted with `late-put-marked` and `lost-puts-marked` | No erased value comes back | `key-destroyed`, `key-put-once` | `StalledPutTest.aSlotThatLands…`, `TermsTest.aLateCopy…` |

`BusyIndexTest` counted two reads by a follower's loader. It now allows a third, of another object, since the follower may see a state that it used to pass over. No lookup may wait for any, as before.

## The upgrade

The slot that brings a table to level 6, or the first after that, is the seal. Its token begins with `~`, so checkpoints carry that too and no record was added. It is won as any numbered slot, so no old writer passes it, and 0.5.0 refuses its level.
The origin is stored before it. Otherwise a successor would have to write the origin, into a bucket that it cannot tell from a blank one. `TermsTest.aNumberedLogGoesOn…` stops the sealing server after each request.

All else that the numbered log needs is the package `log.numbered`, `LockedNames` in the store, and the lines that name them.
