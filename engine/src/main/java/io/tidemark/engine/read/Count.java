package io.tidemark.engine.read;

import java.util.List;

/** How many live rows match at an instant. */
public record Count(long instant, long count, ReadStats stats, List<String> explain) {}
