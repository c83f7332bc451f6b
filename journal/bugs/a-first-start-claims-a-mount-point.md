# A first start claims a mount point

An outside test of the manual's caveats (`caveats/32`) started a cluster before its upload store's disk was mounted. Rows were acknowledged, and the mount then hid them.

Only the main folder needed the mark of `tidemark init`. Now every folder of a new cluster does, and nothing is claimed until all have it. `cluster up` marks them itself. That costs one command for each further folder, and nothing for a cluster that exists.

The test is `UnmountedFolderTest.aFirstStartClaimsNoFurtherFolderThatLacksItsMark`.
