# The Kubernetes workers could follow nothing

**Found by** an outside test that started nodes with the manifests' arguments.

**How it showed.** Following a table failed with "not inside an allowed place []", though the server had that place.

**Cause.** Workers read a source's manifests and check their own `--allow`, which `workers.yaml` did not give.

**Fix.** It does now, and the manual says that workers need it.

**Cost.** None.

**Test.** `DeployFilesTest`.
