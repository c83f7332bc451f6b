# Lost plain deletes have no second copy

**Found by** an outside test of damage (`known-bugs/operator/43`). 

Once cleanup has taken a delete's keys and its entry in the delete log, the vector is the only object that tells which row died. The state has only the number of dead rows. Two tables that deleted different rows of one file are then the same
but for that object, so after its loss no repair can be right for both. Rows that were written again are the exception, and [are mended](lost-deletes-ended-a-table.md).

Only a second copy could help. Keeping the keys defeats erasure. Writing each vector twice doubles the puts of folding, in a store that has just lost an object, and would leave data files with one copy all the same.
Copies are the job of the store's versions and of backups. Reads fail with the object's name until it is restored, and rows come back only if an operator gives it up by name.

That judgement was later reversed: see [twins of what records deletes](../decisions/twins-of-what-records-deletes.md).
