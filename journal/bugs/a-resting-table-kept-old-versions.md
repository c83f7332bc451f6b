# A resting table kept its old versions

**Found by** an outside test with a versioned bucket (core/01).

**How it showed.** The old version of an erased file was still there after eight visits.

**Cause.** Old versions were erased only after a term's first full round of cleanup, and a visit is over long before that.

**Fix.** They are also erased before a table rests, and early in each term.

**Cost.** Four `GetBucketVersioning` for each visit and each takeover, and in a versioned bucket the listings.

**Test.** `RestingErasureTest`.
