# A late `clean` expired later instants

**Found by** a test of [the fix for settings](a-late-bare-request-put-a-setting-back.md), which left it (`history/70`, `history/71`).

**How it showed.** A proxy sent a request with no header again. A `clean` with `retain_seconds` expired instants that came after its first copy. A column or a unit reached the next table of the name. By reading, so did a `repair` with `give_up`, `trust` or `rewritten`.

**Cause.** Only the first left a note, and its instant was not used.

**Fix.** All of them leave a note, and are refused with the header to send only where they could do harm.

| Request | Refused if |
| --- | --- |
| `clean` | It shortens the retention, and reaches another table or would expire an instant that was replaced after the first copy. Otherwise it runs, bounded by that copy's instant. |
| `columns`, `durations` | An earlier table had it, and this one lacks the column or the unit. |
| `repair` with the owner's word | An earlier table had it. |

`compact`, `map`, a plain `clean` and a plain `repair` do nothing that a later request could have forbidden. Creations, drops, settings, commits and deletions had their guards.

Bounding every repeat in silence would have refused nothing, but a script that purges each night would then erase nothing from its second night on.

**Cost.** Such a script must send `Tidemark-Seen`: its second request has the bytes of a late copy of its first. Each noted request takes up to three more requests to the store, and leaves one small object.

**Tests.** `RepeatedRequestsTest.noCopyOfACleanupExpiresALaterInstant` and `noCopyOfAColumnAUnitOrAnOwnersWordReachesTheNextTable`. The purges of the node's `ErasureTest` now send the header.
