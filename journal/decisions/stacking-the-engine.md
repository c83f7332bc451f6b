# Stacking the engine's packages

**The problem.** `Task` and `Command` listed their implementations for the encoding, so each named 13 and 2 packages that lie above it. `ArchitectureTest` passed only because it ignored those lists, and because its pattern left out the engine's
root package, where `NodeContext` named `build` and `cleanup`. A command could reply only with a `long`, so a sign meant "repeated" and a lag looked like an instant. Eleven facts about a table were strings among its properties, each parsed where it was used.

| Question | Options | Chosen |
| --- | --- | --- |
| Who lists the tasks? | Class names on the wire would break 0.4.0 and let a peer name any class. A mapper that is handed down would touch every caller of `Smile`. A registration at start is forgotten by the first test that makes no node. | `WireTypes`, on top of the engine, which `Smile` finds as a service |
| Typed replies | A type parameter on `Command` changes 20 commands that all reply with an instant. | `SequencerRequest<R>`, of which `Command` is the common case. Each reply still travels as one number, since a 0.4.0 server may ask or answer. |
| Facts in properties | Fields of the header at level 4 need both forms for good: a level-3 table must keep the properties, and old checkpoints and records hold them. Each reader would have had two branches. | `HeaderNote<T>`: one list of typed names over the same storage, which `SchemaTest` holds like any field. Nothing is migrated. |

`NodeContext` named its users because two of its parts mixed what a process remembers with the work that uses it. `PieceKeepers` and `AgeMemory` are now the memory alone.

163 files named `NodeContext`, and most of them only read and write objects. They now take `Storage`, an interface with its scheduler, store and cache, so no caller changed. We narrowed all 124 candidates, and put back each that no longer compiled.
96 files still name the whole context, of which 44 are tasks. Three parameters in place of the interface would have lengthened every signature on the way.

**What went wrong.** We gave a commit's report its encoding as one number, and forgot that a route returned the same record as JSON. A repeated commit answered `-6` until the history check and a test of the routes showed it.
We had run only the tests of the engine.

**What stays.** `SequencerClock` still asks in the disguise that 0.4.0 speaks, and a commit that is turned away still gets 0. Both can go once no 0.4.0 node can run beside a new one.
The paths' columns and the units of times stay ordinary properties, since clients read them.

**One rig for the known bugs.** Their six rigs and two helpers had 1,005 lines, and the one that replaces them has about 330. All 22 scripts behaved as before, also with `--control`.

## The arrows into `cluster`

No two packages formed a cycle, but twelve of the engine's top packages still named `cluster`, which lies above them. All those arrows led to `cluster.dispatch` and `cluster.rpc`, which lease tasks and carry their results, and know no job.
They lay in the wrong folder, so they are now `engine.dispatch` and `engine.rpc`. Only imports changed, and `ArchitectureTest` now also counts each top package as one with those below it.

Maven modules for reading, building, following and upkeep were the other option. The groups are not layers: `lookup` uses `verify`, `follow` uses `build` and `cleanup`, and `cleanup` uses `lookup`. Splitting them would have meant moving logic just before a release, so the engine stays one module.
