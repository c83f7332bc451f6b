package io.tidemark.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** How many rows matched at an instant. */
public record Count(
        long instant, long count, ReadStats stats, @Nullable List<String> explain) {}
