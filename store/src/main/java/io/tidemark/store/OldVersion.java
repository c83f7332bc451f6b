package io.tidemark.store;

/**
 * A deleted object whose bytes the store still keeps, or a folder that may have some.
 *
 * @param stuck the store refused to erase it
 */
public record OldVersion(String location, String why, boolean stuck) {}
