# A write makes folders on the mount point

An outside test under load (`record/05`) took a folder store away during writes, and found a log's slot on the mount point. A starting node could take such a stray for a damaged store, and exit.

The store's presence was checked before and after each call. In between, the call made every missing folder, the root too.

Once the claim is known, the root is never made, and each other folder is made by itself through the path `layout/../NAME`. The system resolves that only where the store's `layout` folder is, so the check and the creation are one call. Removing strays afterwards would have raced with the other writers, and failed on a kill.

It costs nothing. The test is `UnmountedFolderTest.aWriteThatIsUnderWayMakesNoFolderOnTheMountPoint`.
