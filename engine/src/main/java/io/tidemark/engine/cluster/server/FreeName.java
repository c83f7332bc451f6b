package io.tidemark.engine.cluster.server;

/** A table name that was seen to be free. Only one table can fill it, so a late request cannot fill it again. */
public record FreeName(int generation) {}
