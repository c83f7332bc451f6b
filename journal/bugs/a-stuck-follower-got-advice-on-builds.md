# A stuck follower got advice on builds

**Seen** after a source was renamed. The command said that the table cannot catch up, and then that one should watch the build or drop the failed index. There was no build, and dropping an index would have cost a rebuild for nothing.

**Cause.** The command added that hint to every `not_ready`, which is also the code of a table that cannot follow its source.

**Fix.** The hint comes only with an error that names an index.

**Test.** `CommandsTest.followReturnsOnceItsIndexIsReady` fails without it.
