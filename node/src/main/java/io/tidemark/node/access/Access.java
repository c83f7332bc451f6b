package io.tidemark.node.access;

import java.util.Locale;

/** What a caller may do. Each includes those before it. */
public enum Access {
    /** Needs no token. */
    NONE,
    /** Reads rows, and the state of tables and nodes. */
    READ,
    /** Adds and deletes rows. */
    WRITE,
    /** Makes, alters and drops tables and indexes, and runs upkeep. */
    ADMIN,
    /** Speaks as a node, and so in any caller's name. */
    NODE;

    public boolean includes(Access other) {
        return compareTo(other) >= 0;
    }

    public String word() {
        return name().toLowerCase(Locale.ROOT);
    }
}
