# Two installs shared a cache

**Found** in a run of `.ci/run` in a fresh clone, half an hour after one had passed. Installing rclone failed within two seconds:

```
mapping pread: No such file or directory
mapping pread: Invalid argument
Cannot install rclone from conda-forge.
```

**Cause, inferred.** The stage beside it was installing ruff and mypy just then. Each program had a lock of its own, but all runs of micromamba share one cache. We did not reproduce it.

**Fix.** All installs from conda-forge in a checkout take one lock. There is no test of it but `.ci/run` itself.
