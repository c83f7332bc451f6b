package io.tidemark.timeline.state;

import io.tidemark.format.part.KeysRef;
import java.util.List;

/** The keys that one commit wrote or deleted, in part order. */
public record TailCommit(long instant, List<KeysRef> parts) {
    public long keyCount() {
        return parts.stream().mapToLong(KeysRef::count).sum();
    }
}
