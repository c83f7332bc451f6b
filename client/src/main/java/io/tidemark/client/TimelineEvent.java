package io.tidemark.client;

/** One record of a table's timeline. */
public record TimelineEvent(long instant, String time, String kind, String detail) {}
