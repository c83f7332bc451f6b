# Late requests that name no table

Outside tests delivered late copies of an Iceberg drop, a commit of `files` and two creations, on open connections. The drop took the next table of the name with its rows, the commit entered that table, and dropped names came back.

**No server can refuse all of these.** "Drop, create, write, late copy of the drop" and "drop, create, write, drop" are the same bytes in the same order, and the second must work. The same holds for a creation. So requests now name what they mean wherever we write the client, and the others cannot destroy rows at once.

| Request | With our client | With no identity |
| --- | --- | --- |
| Drop | Table id and instant | It takes the table. If the name had an earlier table, or an earlier drop found none, the rows stay readable for a day (`KeptDrops`). |
| Commit of `files` | Table id | Refused where it could replace rows (`ForerunnerRequests`). In a table with no key its rows are added. |
| Creation | A tag, which ends the table's id (`RepeatedCreations`) | An empty table, an import or an index comes back. No row is lost. |

| Tried on paper | Why not |
| --- | --- |
| Redirect a drop to a URL with the id | It fails behind a proxy that drops `Location`, and does nothing behind one that follows it. |
| Answer 503 once, and obey the repeat | PyIceberg does not repeat, and two late copies pass. |
| Keep the rows of every drop | A first drop cannot be a copy, and users expect it to free the space. |
| Refuse every request id of the dropped table | Reloading under fixed ids is plain use. |

What remains: kept rows go after a day if nobody notices, or earlier on a server whose clock is ahead, and a server of 0.3.0 deletes them at once. A tag is only compared with the name's last 16 tables.

Costs: a table that is dropped again by name holds its space for up to two days. A drop takes up to four more requests, and each later visit of the dropped table two listings. A commit of files by our client reads the table first.

Tests: `KeptDropsTest` and `RepeatedRequestsTest`.
