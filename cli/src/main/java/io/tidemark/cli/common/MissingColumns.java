package io.tidemark.cli.common;

/** What happens to a file that lacks some columns of a keyed table. */
public enum MissingColumns {
    REFUSE,
    NULL
}
