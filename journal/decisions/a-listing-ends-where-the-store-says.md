# A listing ends where the store says

[An import left files out](../bugs/an-import-left-files-out.md), because we believed more of `start-after` than two stores keep. The listing had to become safe, and stay quick for 240,000 files.

## What the stores really do

I put 518 keys into 13 folders whose names begin alike (`a`, `a-2`, `a%2`, `a b`, `a/b`, `a/b-1`), and listed them with a stock client. Other runs had 2,500 entries with some deleted.

| Request | MinIO of 2025-01-20 | SeaweedFS 4.18 |
| --- | --- | --- |
| By tokens, pages of 1 to 1,000 | Whole, in order | Whole, but `a/` comes before `a-2/` |
| One name after a guess | 22 of 53 called themselves the end | Passes over a folder of that name |
| By tokens from such an answer | Whole, 31 of 31 | Whole, 52 of 52 |
| By tokens, past emptied folders or delete markers | Whole | **Ends early:** 997 of 2,495 after five, and none after 1,200 |
| With a delimiter, past emptied folders | Not needed | Whole |
| With a delimiter, past delete markers | Not needed | Ends early |
| Versions, by their markers | Not needed | Whole past deletions, but 220 of 518 awkward names |
| Versions with a delimiter | Not needed | Loses names beside `a/` and `a-` at a page's end |

## Options

| Option | Verdict |
| --- | --- |
| Only tokens, one page after another | Safe on MinIO, and 240 turns for the customer's table. |
| `start-after` on AWS, and tokens elsewhere | Two mechanisms, and the quick one could never be tested on a real store. |
| Each subfolder side by side | 41 turns for six days, and 240 for a flat folder. |
| Keep `listAfter`, and check a short page by listing again | It doubles every pass of cleanup. |
| Remember the last tokens inside the store's client | Hidden state, and a task on another worker has none. |
| **A guess yields only a name and a token** | Chosen. It takes at most 32 turns in the four layouts, as before. |

A guess asks for one name. If that is new and has a token, it begins a stretch. A stretch goes on by tokens until it lists the very name at which a later one began, or the store says that it has ended. So a chain of tokens leads from the folder's start to its end, and the only belief left is that a token goes on after its name. Stretches meet by identity, so the store's order does not matter either. My first plan was to let a guess's own page count, and to check only the seam. SeaweedFS can leave a hole inside that page.

## SeaweedFS

I expected tokens to be enough there, then versions, and then versions with a delimiter. The table shows how each failed. What is sound is one folder at a time, with a delimiter, where a page that claims to be the last is checked by a page of versions from the same start. That page is not believed for its objects. It only gives a name among the entries that the store has just looked at, after which the listing goes on.

Refusing versioned buckets there was simpler, but would have locked running clusters out. A page of 65,000 keys only moves the limit.

It costs two requests for each folder, in turn, where there was one for each thousand names. A commit lists its log, so it makes several more there. The store is known by its `Server` header, which a proxy must pass on. It also claims to encode subfolders' names and does not, which made the SDK fail on `a%2` and would have turned `b+` into `b `. So it is asked for plain names.

## What still begins at a name

`listAfter` stays for names of one pattern: Tidemark's logs, Delta's log, and the hashed names of a huge table's own folders, where each round of cleanup begins at a random name. `S3ListingTest` holds the stores to that much. A purge's last check goes by tokens, so a short round there could delay an erasure, and not hide it. `FooterSteps` uses it only as a hint.

A worker's listing for cleanup carries its token in the task, which needs feature level 7. Below that the sequencer lists long folders itself.
