# On SeaweedFS a hidden folder hid other files

A tester had found that SeaweedFS 4.18 lists no folder whose name ends in `.versions`. We asked it for any sign of one, and found a worse fault of our own.

## The folder cannot be seen

We put two files into `one/b.versions/`, and asked for both kinds of listing and for that of versions. Each was tried with a delimiter and without, with pages of one entry, and before and after versioning was turned on. Every reply was that of an empty folder. A listing of a hidden folder by its own name was empty too, and `.uploads` is hidden in the same way.
The store takes such a folder for the versions of one object. So no client can tell it from none, and an import can neither take it nor refuse for it. Its files can be read by name. `files/94` shows it.

## Its neighbours were lost too

One reply stood out. A page of two entries said that it was the last, though a third file followed. The store looks at two more entries than a page has room for, and each hidden folder uses one up.
We already took a short page for a run of delete markers, and went on after the last name of a page of versions. But a hidden folder takes no place in that page, so it reached further than the store had looked. The files in between were passed over: 3 of 1,100 beside five such folders, with no error.

**Fix.** `FolderByFolder` takes the live entries of the page of versions too. It makes no further request.

**Test.** `S3ListingTest.aHiddenFolderHidesNoOtherFile`, whose four cases failed before.
