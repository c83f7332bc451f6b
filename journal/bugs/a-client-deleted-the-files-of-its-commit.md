# A client deleted the files of its commit

An outside test put a proxy that answers 503 before Spark with Iceberg 1.9. The commit had landed, Spark deleted its data file, and the table could not be read.

The table's only copy was a file that the client still took for its own. The catalog now copies such files to names that the client does not know, and commits those (`OwnCopies`). The commit also uses up the originals' names, so a file still commits once and cleanup deletes the originals. The copies lie in `incoming/`, where a sequencer of 0.3.0 accepts them. It ignores the originals, which then go as abandoned files.

It costs a read, a write and a look at each file, through the server. Copying a very large commit could outlast the client's time limit, so above 1 GiB only Iceberg Java before 1.11 gets copies. Later releases keep their files after a 503, and would lose such a commit only if a 4xx followed a copy that had landed. A copy within the store would remove that limit, but the store's interface has none.

Not chosen: refusing old clients, which work well without a proxy, and names for the copies that follow from the originals', with which a repeat would overwrite a committed file.

Test: `JavaWriteTest.anAppendSurvivesItsClientDeletingItsFiles`. Three tests there now look for the copies.
