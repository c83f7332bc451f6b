# A visible object in the folder store must be durable

## The problem

Put-if-absent on a file system is: write a temporary file, sync it, hard-link it to its name, sync the folder. Other
processes see the name after the third step, and it is durable only after the fourth. We found this interleaving by
reasoning, not from a failure:

1. A sequencer links log entry 7 and is killed.
2. Another server reads entry 7, finds a retried request's id in it, and acknowledges the commit. It writes nothing.
3. The power fails. Entry 7 is gone, and with it an acknowledged commit.

New folders have the same gap: whoever made `log/t/` may have died before syncing `log/`.

## Options

| Option | Cost |
| --- | --- |
| Readers always sync the folder | A sync on every get and stat, which waits for the disk whenever the folder has changed. A synced 4 KiB write takes about a hundred times as long as a read ([figures](../runs/components-0.1.md#cost-of-a-call)). |
| A lock that readers take | A killed writer's lock vanishes and says nothing about the sync. A paused writer blocks everyone. |
| A second "done" file per object | Twice the files, and a second look-up on each read. |
| **Read the link count** | One field of a stat that the reader makes anyway. |

Only the last was built. The writer removes its temporary name only after the folder's sync. So one link proves that the
object is durable, and a reader that sees two syncs the folder itself. What follows from that:

- Temporary files live in the object's own folder, so whoever removes an abandoned one knows which folder to sync first.
- A writer whose folder sync fails leaves its temporary name in place.
- Plain puts also link and do not rename, because a checkpoint found by listing is relied on too.
- Each process syncs the path to a folder once before its first write there, whoever made it. Folders are never removed.
- Ranged reads skip the check. Their caller learned the name from a finished put, a stat or a listing.

`FolderDurabilityTest` fails a writer between link and sync, and checks that every way of seeing the object makes it
durable. It checks the order of syncs, not a real disk losing power.

## A shortcut not taken

`File.exists` avoids the exception that a missed stat costs. It also answers false on an I/O or permission error, which a
reader would take for the end of the log. The exception costs a few microseconds, so it stays.
