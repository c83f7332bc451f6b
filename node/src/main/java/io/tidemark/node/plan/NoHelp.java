package io.tidemark.node.plan;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.node.http.Json;
import java.util.Locale;

/** Why an engine is to run its ordinary scan. */
final class NoHelp extends RuntimeException {
    enum Reason {
        NOT_FOLLOWED,
        SNAPSHOT_UNKNOWN,
        NO_INDEX,
        TOO_MANY,
        UNAVAILABLE
    }

    private final Reason reason;

    NoHelp(Reason reason, String message) {
        super(message, null, false, false);
        this.reason = reason;
    }

    static NoHelp notFollowed() {
        return new NoHelp(Reason.NOT_FOLLOWED, "Tidemark does not follow this table");
    }

    String reason() {
        return reason.name().toLowerCase(Locale.ROOT);
    }

    ObjectNode json() {
        return Json.object().put("reason", reason()).put("message", getMessage());
    }
}
