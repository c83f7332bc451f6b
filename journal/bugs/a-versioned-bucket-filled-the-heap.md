# A versioned bucket filled the sequencer's heap

## The problem

Each hour the sequencer lists a versioned bucket, to erase what was deleted over ten days ago. It kept about 500 bytes for every deleted key, due or not. A proxy that listed 800,000 trimmed slots, which
the standard rate leaves in 33 hours, ended a server of 128 MiB after 253,000 of them. Ten days of slots would take 3 GB.

There were three heaps in one: the keys that were not yet due, the versions and markers that waited for the listing's end, and the result.

## The options

| | |
| --- | --- |
| Return only what is stuck | The hourly round uses no more. But a purge must name everything that still holds erased rows, and the due keys would still pile up. |
| Delete each page as it comes | A key's versions can go on in the next page. Deleting its marker first would bring the next version back to life. The next page is also asked for by the last entry, which would be gone. |
| **Delete each page but for its last keys** | Chosen. The last marker's key and the last version's key wait for the next page that has entries. Holding both spares a comparison in the store's order of bytes. |

The result names 1,000 keys of a folder, and has one more entry that counts the rest and says if any of them is stuck.

## What is left

The round still lists every hidden key, which is some 23,000 pages an hour for ten days of a busy table's log. That costs time and no memory.
