package io.tidemark.timeline.state;

/** The time by its own sequencer's clock at which an instant was decided. It became durable only afterwards. */
public record Stamp(long instant, long timeMillis) {}
