# No commit passes after the upload store is retired

An outside test of several stores (`stores/12`) retired the only upload store. Every commit of parts then got 503 for good, while `/health` said `ready`.

The commit looked for the claim of the store to which the part's name leads, and not of the one that has inherited its names. `ClusterHealth` now knows both, and asks the heir for claims, absence and crowding.

It costs nothing. The test is `SeveralStoresTest.commitsGoOnOnceEveryUploadStoreIsRetired`.
