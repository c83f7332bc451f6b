package io.tidemark.format.run;

/** What a newly sorted run is for. */
public enum RunUse {
    /** Lookups read it. */
    FINAL,
    /** It is only to be merged, so it is not compressed and its shards may overlap. Its worker keeps it in memory. */
    PIECE,
    /** A piece among thousands. It has small blocks, and its worker keeps it on its disk. */
    PIECE_OF_MANY
}
