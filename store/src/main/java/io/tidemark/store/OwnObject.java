package io.tidemark.store;

import io.tidemark.core.Origin;

/** An object in the cluster's own store. Its name holds its table's id, and is never used for other content. */
public record OwnObject(String location) implements Origin {
    public OwnObject {
        if (Locations.isUri(location)) {
            throw new IllegalArgumentException("Its owner may put another file at " + location);
        }
    }
}
