package io.tidemark.engine.build;

import com.fasterxml.jackson.annotation.JsonProperty;

/** A task that writes entries. A worker of release 0.5.0 stores covering ones whole unless the task says otherwise. */
public interface StoresByField {
    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    default boolean byField() {
        return true;
    }
}
