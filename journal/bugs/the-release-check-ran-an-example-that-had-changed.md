# The release check ran an example that had changed

`bin/test-release` tried the wheel with the manual's first Python example. That example was rewritten to follow a table, and now takes its servers from the reader, so the check ended in a `NameError`. It runs only after all of `bin/test`, and so nobody had met it before the merge.

`python/tests/notebook.py` runs the manual's examples. The release check now has a program of its own, which is the example of 0.5.0, so it also shows that this still works.
