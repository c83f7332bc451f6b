package io.tidemark.format.run;

/** How an index orders its entries. */
public enum Layout {
    /** By value: equality, IN, prefix, range and null. */
    SORTED,
    /** By a hash of the value: equality and IN. A hit is only a candidate. */
    HASH
}
