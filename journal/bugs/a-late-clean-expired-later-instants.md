# A late `clean` expired later instants

**Fixed in 0.6.0: such a request [must carry `Tidemark-Seen`](../decisions/what-can-destroy-says-what-it-saw.md).** What follows describes 0.5.0.

**Found by** a test of [the fix for settings](a-late-bare-request-put-a-setting-back.md), which left it (`history/70`, `history/71`).

**How it showed.** A proxy sent a request with no header again. A `clean` with `retain_seconds` expired instants that came after its first copy. A column or a unit reached the next table of the name. By reading, so did a `repair` with `give_up`, `trust` or `rewritten`.

**Cause.** Only the first left a note, and its instant was not used.

**Fix.** All of them leave a note, and are refused with the header to send only where they could do harm.

| Request | Refused if |
| --- | --- |
| `clean` with `retain_seconds` | An earlier table had it. |
| `columns`, `durations` | An earlier table had it, and this one lacks the column or the unit. |
| `repair` with the owner's word | An earlier table had it. |

`compact`, `map`, a plain `clean` and a plain `repair` do nothing that a later request could have forbidden. Creations, drops, settings, commits and deletions had their guards.

**In the same table, `clean` is not fixed.** c7af2f0d refused a repeat that would expire a later instant, and we took that back. A script that erases by the runbook then failed from its second run on, and the deleted rows stayed in the store, as the outside test `history/08` showed. Bounding the repeat in silence would be worse still.
That script's second request has the very bytes of a late copy of its first. One must be obeyed and the other must not, so no rule can get both right. The ruling on late copies asks for a refusal only where one could undo a drop or repeats a rejected commit. `history/70` stays.

**Cost.** Each noted request takes up to three more requests to the store, and leaves one small object.

**Test.** `RepeatedRequestsTest.noCopyOfAColumnAUnitOrAnOwnersWordReachesTheNextTable`. At first it raced the new table's first sequencer, and got 503 once.
