package io.tidemark.client;

import org.jspecify.annotations.Nullable;

/** One record of a table's timeline. */
public record TimelineEvent(
        long instant,
        String time,
        String kind,
        String detail,
        @Nullable String caller) {}
