package io.tidemark.engine.source;

import io.tidemark.timeline.state.Provenance;

/** A format's rule for which delete files apply to which data files. */
public interface DeleteRule {
    /**
     * The engine asks only about the files that position deletes name. For equality deletes it asks about those of their
     * partition, or of all if they apply everywhere, and counts on the rule to reach a partition's files from the oldest on.
     */
    boolean applies(SourceFile deletes, String dataLocation, Provenance data);
}
