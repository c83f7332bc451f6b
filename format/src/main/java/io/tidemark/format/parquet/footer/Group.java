package io.tidemark.format.parquet.footer;

import java.util.List;

/** A row group that has rows, with one chunk for each leaf. */
public record Group(int firstRow, int rows, List<Chunk> chunks) {}
