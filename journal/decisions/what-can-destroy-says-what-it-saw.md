# What can destroy or undo says what its sender saw

0.5.0 kept a note of the first copy of each request with no header, and refused a later copy that would undo something. Two cases stayed: [a late `clean`](../bugs/a-late-clean-expired-later-instants.md), whose bytes equal a script's next one, and a setting whose *first* copy is the late one. No note can tell those apart, so both twins are now refused unless they carry `Tidemark-Seen`.

| Request | Needs it | Why |
| --- | --- | --- |
| `clean` with `retain_seconds` | Yes | It expires instants, and now none after the one that it names. |
| `I/limit`, `T/input` | Yes | A later request can override them. |
| `repair` with `give_up`, `trust` or `rewritten` | Yes | The owner's word is about the files as they were. It is void after a repair that accepted or gave up files. |
| A plain `clean`, `compact` or `repair`, also with `purge` | No | They do what the table's own periods allow at any time. |
| A new column or unit | No | Nothing can take it back, and a note keeps it from the next table of the name. |
| Creations, drops, aborts, commits and deletions | No | The agreed interface shows them with no header. Request ids and the notes of dropped names guard them. |
| Iceberg's change of properties | As a cookie | Stock clients send no such header, but they return a cookie. A request with none counts as having seen only the table's creation, so it passes only if the log shows that nobody has set those properties. |

We also weighed letting a bare setting pass when it is the first of its kind, as for Iceberg. It would have kept three older scripts unchanged. But a script would then work once and fail on its second day, and a late copy could reach the next index of the name.

## The header had a trap

The sequencer voids a change whose sender has not seen its fence. A table that rests has no sequencer, so the first attempt woke it and always got `unavailable`, and a repeat with the same header failed for ever. That was bearable while the header was optional.
Now the server looks in the log. If nothing was altered since the named instant, the setting counts as having seen the present one.

The notes for settings, `clean` and `repair` are gone, with the `.obeyed` marks and their rule for a trimmed log. That saves each setting two or three requests. Old notes are never read.
