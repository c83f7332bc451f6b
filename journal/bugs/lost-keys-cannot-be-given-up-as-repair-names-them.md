# Lost keys cannot be given up as repair names them

An outside test of several stores (`stores/13`) lost 30 key sets with an upload store. `repair` named 20, and giving those up expired every instant and changed nothing else, however often it was done.

A round of settling needs all of the tail's key sets, so they can go only together. `repair` now names them all, and giving up only some is refused, with the others' names, before anything expires. A retired store's address may also have its options now.
I did not let that address stand for lost deletes. Giving them up brings rows back, and the operator should read that warning first.

It costs a look at each other key set of the tail. The test is `SeveralStoresTest.lostKeysAreNamedTogetherAndGivingUpSomeExpiresNothing`.
