# Python let Arrow guess its columns

**Found by** testers. Each of these calls was acknowledged.

| Script | What happened |
| --- | --- |
| `sql/02` | `create_table(name, stream)` used the stream up, and `write(stream)` committed no rows. |
| `sql/03` | `delete(frame.to_dict())` deleted the rows' labels, and `{"id": "42"}` the keys `4` and `2`. |
| `sql/04` | An update wiped a struct's field that only another row named. |
| `field/05` | Nanoseconds in a list were cut, and two keys became one. |
| `user/04` | A time with no zone was taken for UTC. |

`import_files` also dropped the reply's `unchecked_keys`.

**Cause.** Everything went to `pa.table`, which iterates whatever it is given, picks a type by the first values, and cuts or fills the rest. The server saw only a sound file.

**Fix.** `_frames.py` decides what is a column and reads a stream once. `Target` in `_values.py` converts Python's objects by the table's type, for rows, updates and deletes alike. Typed columns stay the server's to judge, apart from their zone.

| Way | Verdict |
| --- | --- |
| `pa.array(values, the table's type)` alone | It still cuts a `datetime` to a date, takes a naive time for UTC, splits text into a list, and drops a dict's unknown keys. |
| Send JSON Lines, and let the server convert | The server would know each row's omissions. But bytes and times would become text, which a `string` column takes. |
| **Check each value's class, and then let Arrow convert** | Chosen. A column of one plain class skips the check of each value. |

Dicts that name different fields are refused in a table with a key. Sending the note `tidemark.omissions` would admit more of them, but needs the fields' ids and a writer of Roaring bitmaps.

A stream that has been read looks empty, and an empty answer is ordinary. So the client remembers the streams that it has read. It cannot know of one that other code has read.

**Cost.** Lists of times, decimals and nested values take a Python call for each value. Programs that wrote naive times to a `timestamptz` must give the zone.

**Test.** `AWKWARD_VALUES` in `python/tests/notebook.py` goes through writes, updates, deletes and queries, as a dict and as a frame of objects.
