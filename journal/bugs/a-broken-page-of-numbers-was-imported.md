# A broken page of numbers was imported

**Found.** An outside test of imports: the commit passed, and every scan then failed with the file's name.

**Cause.** Only columns that statistics cannot vouch for were read.

**Fix.** An import or append reads every page of a file of up to 4 MiB. A page that the heap has no room for is passed over: at first it refused the import, which `SmallHeapTest` caught.

**Cost.** Such a file is decoded whole at its commit. Above 256 KiB that takes one more request for each chunk that was not read before. Not timed.

**Test.** `InspectTest.aPageOfNumbersThatCannotBeReadIsRefused`.

**Left.** A larger file still gets in, because an import in place would otherwise read the whole table first. Reading the page is an error that names the file.
Checking only each chunk's first page header would be cheap and would pass `known-bugs/files/43`, but it finds no other broken page, so it was not done.
