# A limited admin changed other namespaces

**Found by** an outside test of open leads, `leads/05`. An `admin` token for `sales.*` rewrote the properties of `hr`, dropped `legal`, and learnt from a refused drop that `hr` has a hidden table.

**Cause.** The routes for namespaces checked only the token's kind of access, and not its table patterns.

**Fix.** Creating, changing or dropping a namespace needs a token that would see every table in it. That costs nothing. At first the check came before the one for existence, which broke `create_namespace_if_not_exists` for such tokens, as a test of the fix found.

**Test.** `TableAccessTest.aNamespaceIsChangedOnlyByWhoeverWouldSeeAllItsTables`, which failed before the change.
