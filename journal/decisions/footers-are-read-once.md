# Footers are read once

A take-in asked for each file's size and ETag, and then for its footer. A build read the footer again, since the take-in's process was another. That is three requests a file beside five for the columns.

## One request at the take-in

A range from the end (`bytes=-N`) gives the size, the ETag and the footer. The length must be guessed, so the first file goes alone and the others ask for a quarter more than the longest footer so far. Any odd answer falls back on the old two requests, which also word the errors.
A listing would give sizes and ETags too, but its pages come in turn, and a commit of files has none. On 120 files `bench customer` gave 1.0 request a file when followed, and read 0.016% of the table in place of 0.03%. An import gave 1.5, because a cold server hedges nearly every read, so it now hedges only a few footers at once.

## None at the build

| Where the chunks' places could live | Verdict |
| --- | --- |
| In the list of files | Over 1 KB a file, against a budget of 100 bytes |
| A pointer for each file, into a shared object | It is in the list for good, though it serves one day's builds. |
| The cache of the worker that read the footer | Tasks would have to go to that worker, and an import's server reads many itself. |
| Objects named by file ids | Ids exist only after the commit, so the server would hold all footers until then. |
| **Objects named by their first file** | Built, as `FooterPacks`. |

A pack has 128 files, at about 1.2 KB each for the customer's. A build lists the folder once and looks for each pack's first file as it goes through its own. No record names a pack, so one that is lost, damaged or out of order costs requests only.
An entry is a Parquet footer less its statistics and notes, so the one decoder and its checks apply, and erasure need not know of packs. They are deleted by age, which also takes those of failed imports.

Packs are written only for files on S3. There the ETag pins the bytes. In a folder the footer's checksum is a second guard against a replaced file, and reading it is cheap.

## The take-in's CPU

I had taken an import to be bound by requests. But 30,000 wide footers in a folder cost a warm server 27 core-seconds, and a cold one 46: at 240,000 files, a minute or more on four cores while all workers idle.

| Change | Gain |
| --- | --- |
| Thrift decodes from the array. The library's way locks a stream for each byte, copies each bound and interns each name. | Decoding 60,000 footers took 31 core-seconds of samples before, and 15 after |
| Workers read the footers of imports of over 1,024 files, as they did for Iceberg tables only | They send outlines, each once for a task. Not timed on separate machines. On shared cores their low priority left nine tenths to the server. |
| A file that is like the last gets its binding | Binding was 8 of the server's remaining 48 core-seconds of samples |
