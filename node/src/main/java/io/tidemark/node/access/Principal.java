package io.tidemark.node.access;

import io.tidemark.core.ErrorCode;
import io.tidemark.format.schema.Values;
import org.jspecify.annotations.Nullable;

/** Whoever made a request. It has no name if it brought no token. */
public record Principal(@Nullable String name, Access access, TablePatterns tables) {
    public static final Principal STRANGER = new Principal(null, Access.NONE, TablePatterns.ALL);

    /** A program on the machine of a node that has no tokens. */
    public static final Principal LOCAL = new Principal(null, Access.NODE, TablePatterns.ALL);

    static final Principal CLUSTER = new Principal("cluster", Access.NODE, TablePatterns.ALL);

    public boolean seesAllTables() {
        return tables.equals(TablePatterns.ALL);
    }

    /** A store's errors name its objects, which may be any table's. */
    public boolean seesStores() {
        return access.includes(Access.READ) && seesAllTables();
    }

    public boolean sees(String table) {
        return tables.match(table);
    }

    /** With the error of a table that does not exist. */
    public void requireSees(String table) {
        if (!sees(table)) {
            throw ErrorCode.NOT_FOUND.error("There is no table '" + table + "'");
        }
    }

    /** It tells nothing of whether such a table exists. */
    public void requireMayCreate(String table) {
        if (!sees(table)) {
            throw ErrorCode.FORBIDDEN.error(
                    "The token of '" + name + "' does not hold for a table named '" + Values.abbreviate(table) + "'");
        }
    }

    public void requireAllTables() {
        if (!seesAllTables()) {
            throw ErrorCode.FORBIDDEN.error("This request needs a token for all tables, and that of '" + name
                    + "' holds only for some. Nothing was changed.");
        }
    }

    Principal lesser(Principal other) {
        Principal least = other.access.includes(access) ? this : other;
        return new Principal(least.name, least.access, tables.and(other.tables));
    }

    public void require(Access needed) {
        if (!access.includes(needed)) {
            throw ErrorCode.FORBIDDEN.error("This request needs " + needed.word() + " access, and the token of '" + name
                    + "' has " + access.word() + " access. Nothing was changed.");
        }
    }
}
