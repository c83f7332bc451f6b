package io.tidemark.engine.lookup;

import java.util.List;

/** How many live rows match at an instant. */
public record Count(long instant, long count, ReadStats stats, List<String> explain) {}
