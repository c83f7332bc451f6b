package io.tidemark.bench.model;

import java.util.Optional;

/** What the service said of one instant. */
public interface Claim {
    long instant();

    long rows();

    /** Why it is wrong, given the model as of its instant. */
    Optional<String> fault(TableModel model);
}
