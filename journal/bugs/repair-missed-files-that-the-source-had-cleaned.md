# A repair missed the files that the source had cleaned up

`repair` of a followed table gave `damaged` if the source had rewritten files and expired its snapshots within the table's retention, which ordinary
maintenance does. It advised restoring those files or giving them up. Reads and tasks already asked the follower, which expires the instants that had such a file.
Repair looks at the store itself, and asked nobody.

It showed in a trial of each job in a mixed cluster, and first looked like a fault of the mix. A server of 0.4.0 does the same. It matters more now, because
the upgrade steps say to repair every table.

Repair now asks the follower about each removed file that is absent. Each question costs a look at the catalog, so it begins with the file that was removed last,
whose expiry takes the others along.
