# A purge did not ask the source

`following/92`, in 0.5.0 too. A person was deleted in a quiet source, and its snapshots expired. The purge ran before the follower's next look, so it named only the source, while an index still had the person.

A purge and `unerased` now catch up first, and fail if they cannot. That was not enough by itself: nothing expires that came after `Tidemark-Seen`, and a removed file of a table with no key was taken to hold no erased rows.
So the report names every removed file of a followed table that is still retained, and the Java client has the table catch up before it reads the instant.
