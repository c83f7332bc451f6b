# The simulation forgot what a repair expires

**Found by** seeds 12945, 30303 and 30314 of 557c6b39, in a run beyond the seeds of CI.

**How it showed.** Instants expired after 0.1 s where they are kept for an hour.

**Cause.** The check was wrong. `RottenOutputs` had hidden both copies of a vector when the hasty operator ran `repair`. A store that says twice that an object is absent has lost it, so the repair made the vector again. The instants of those deletes are gone with it, and the earlier instants must expire. `Retentions` was written before a run could lose both copies, and most runs shorten the retention early on, which hid it.

**Fix.** The check asks `Repairer`, which knows from the faults alone whether a repair may be running and a retained file's vector had no copy. The runbook now says that a plain repair can cost the earlier instants.

**Test.** Those seeds pass on that commit with this change.
