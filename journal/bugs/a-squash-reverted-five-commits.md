# A squash reverted five commits

The log's commits were squashed with `git reset --soft main`, after main had moved past the branch's base. So e0a1a42e and 0419dd0e undid be593baf, d3736865, bdcc7fbb, 23ad99ff and 5ad8477e.
No test failed, since their tests went with them. A review of the commit's list of files found it within a minute, and the five were applied again, up to 83a9cab9.

Squash onto `git merge-base main HEAD`, and read the list of files afterwards.
