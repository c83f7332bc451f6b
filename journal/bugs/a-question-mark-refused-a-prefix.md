# A question mark refused a prefix

**Found by** an outside test of users' files (`journey/18`). Polars writes `depot=?` unescaped, and the import from S3 failed with "Invalid S3 address".

**Cause.** A listed key was parsed as a store's address, in which `?` begins the options.

**Fix.** In the place of a file, `?` belongs to the key unless one of our three options follows it. A backslash does too, but the checks for `..` and for our own folders still take it for a slash, as some proxies do. It costs nothing.

**Test.** `ImportPolicyTest.takesS3KeysLetterForLetter`.
