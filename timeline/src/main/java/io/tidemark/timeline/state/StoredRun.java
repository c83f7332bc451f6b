package io.tidemark.timeline.state;

import io.tidemark.format.run.Run;

/** A run that is part of an index, since {@code timeMillis}. */
public record StoredRun(long id, Run run, long timeMillis) {}
