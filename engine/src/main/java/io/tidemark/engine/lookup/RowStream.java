package io.tidemark.engine.lookup;

import io.tidemark.core.Lookahead;

/** Rows that are read as they are asked for. It holds memory until it ends or is closed. */
public abstract class RowStream extends Lookahead<Row> implements AutoCloseable {
    @Override
    public abstract void close();
}
