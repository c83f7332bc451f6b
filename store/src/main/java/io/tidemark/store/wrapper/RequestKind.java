package io.tidemark.store.wrapper;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** The calls of a store. */
public enum RequestKind {
    GET,
    READ,
    PUT,
    PUT_IF_ABSENT,
    UPLOAD,
    STAT,
    LIST,
    DELETE;

    @JsonValue
    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
