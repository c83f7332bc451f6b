# Copies that every reader gets right

**The problem.** Spark inserted two UUIDs, and with `warehouse=streams` then found neither by `=`. Parquet orders the bounds of UUIDs by their bytes, and Iceberg Java compares them as signed numbers. Its dictionary filter also tells -0.0 from 0.0,
and a NaN that the bounds leave out is lost to `d > 5`. Our own writer gives such columns no bounds. The server already copied each appended file, but byte for byte, so it served files of its own making that readers get wrong.

That copy was also the largest cost of an append. Counted from the code, a file of 37.6 MB took nine reads in turn and an upload, which is 250 MB a second each way through the servers at the customer's rate.

| Option | Why not |
| --- | --- |
| Write every copy anew | It decodes and encodes the whole ingest on the servers. |
| Write it anew whenever the footer leaves a doubt | Every file of Arrow's with a floating-point column is in doubt, and so is a dictionary of numbers that spans zero. |
| Trust the counts of NaN in the client's manifest | They do not show -0.0, and a client may leave them out. |
| Copy the pages and write only a new footer | S3 joins parts of at least 5 MB, and the page indexes have bounds too. |
| A hard link in a folder | A client that overwrites its file would change the table's. |

**What we chose.** The footer decides where it can (`MisleadingValues`). Bounds of UUIDs always lead to a new file, and so does every quirk for which readers used to be refused the file. A chunk of floating-point numbers is read only if its bounds or its
dictionary could mislead, and the file is written anew only if the value is there. Any other file is copied by S3 itself, on condition of its ETag, with one request and no bytes through the server. A folder, a file over 600 MiB and a file in another store still pass through it.

**A wrong guess.** We took our own files for right, since a trial with three rows had been. With a hundred rows real Spark still found no -0.0 for `d = 0`: from 16 values on our writer uses a dictionary too.
It now writes the page of a -0.0 and the rest of that chunk plain, which turns the dictionary filter off.

**Cost.** This raises the budget of an Iceberg append for a table with such columns: a second read of the footer, and the chunks in doubt. In the customer's rows of 4 KB that is at most 0.2% for each such column.
A table with a `uuid` column pays for decoding and encoding every append. None of this was timed.

**What is left.** Files that were appended earlier, or that are taken in place, stay as their writers made them.

**Tests.** `AppendedValuesTest`, `AppendedNaNTest`, `EarlierAppendsTest` for the files of 0.4.0, `OwnCopiesTest` and `S3StoreTest.copiesOnlyTheVersionThatItIsGiven`.
