package io.tidemark.timeline.state;

import io.tidemark.format.part.KeysRef;
import io.tidemark.format.tail.PartKeys;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** The keys that one commit wrote or deleted, in part order. */
public record TailCommit(long instant, List<KeysRef> parts) {
    /** Those that have keys, in write order. */
    public static List<PartKeys> partsOf(Collection<TailCommit> commits) {
        List<PartKeys> parts = new ArrayList<>();
        for (TailCommit commit : commits) {
            for (int part = 0; part < commit.parts.size(); part++) {
                if (commit.parts.get(part).count() > 0) {
                    parts.add(new PartKeys(commit.instant, part, commit.parts.get(part)));
                }
            }
        }
        return parts;
    }

    public long keyCount() {
        return parts.stream().mapToLong(KeysRef::count).sum();
    }
}
