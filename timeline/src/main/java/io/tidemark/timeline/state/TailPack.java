package io.tidemark.timeline.state;

/** Where the keys of the tail's commits from one instant through another have been copied into one object. */
public record TailPack(long first, long last, String location) {}
