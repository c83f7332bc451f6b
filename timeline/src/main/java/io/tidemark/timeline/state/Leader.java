package io.tidemark.timeline.state;

/** The server that wrote the last fence, and that fence's instant. The URL is empty before the first fence, and after a hand-over. */
public record Leader(String url, long epoch) {}
