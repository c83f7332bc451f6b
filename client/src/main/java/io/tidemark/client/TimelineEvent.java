package io.tidemark.client;

import org.jspecify.annotations.Nullable;

/**
 * One record of a table's timeline.
 *
 * @param ignored how many of a commit's rows and deletes came after a newer one of their key
 */
public record TimelineEvent(
        long instant,
        String time,
        String kind,
        String detail,
        @Nullable String caller,
        long ignored) {}
