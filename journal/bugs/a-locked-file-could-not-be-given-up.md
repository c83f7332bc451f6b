# A file that S3 denies for good could not be given up

**Found by** an outside test of operations. `repair` failed with 400, with and without `--give-up`.

**Cause.** S3's refused look at an imported file is `invalid`, and `FileIdentity` expected damage.

**Fix.** `FileIdentity` takes it for a denial.

**Cost** (by reading, not timed). None.

**Test.** Only the outside script, which needs S3 behind a proxy.
