package io.tidemark.node.access;

import io.tidemark.core.ErrorCode;
import org.jspecify.annotations.Nullable;

/** Whoever made a request. It has no name if it brought no token. */
public record Principal(@Nullable String name, Access access) {
    public static final Principal STRANGER = new Principal(null, Access.NONE);

    /** A program on the machine of a node that has no tokens. */
    public static final Principal LOCAL = new Principal(null, Access.NODE);

    static final Principal CLUSTER = new Principal("cluster", Access.NODE);

    public void require(Access needed) {
        if (!access.includes(needed)) {
            throw ErrorCode.FORBIDDEN.error("This request needs " + needed.word() + " access, and the token of '" + name
                    + "' has " + access.word() + " access. Nothing was changed.");
        }
    }
}
