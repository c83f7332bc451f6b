package io.tidemark.timeline.state;

import io.tidemark.core.Since;
import io.tidemark.format.part.KeysRef;
import io.tidemark.format.tail.PartKeys;
import io.tidemark.format.tail.Positions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The keys that one commit wrote or deleted, in part order.
 *
 * @param scopes of each part, if it is a source's commit. Otherwise a part supersedes all earlier rows.
 * @param ignored by part, see {@link PartKeys#ignored}
 */
public record TailCommit(
        long instant,
        List<KeysRef> parts,
        @Since(6) @Nullable List<DeleteScope> scopes,
        @Since(6) @Nullable Map<Integer, Positions> ignored) {
    public TailCommit {
        ignored = Map.of().equals(ignored) ? null : ignored;
    }

    public TailCommit(long instant, List<KeysRef> parts, @Nullable List<DeleteScope> scopes) {
        this(instant, parts, scopes, null);
    }

    public TailCommit(long instant, List<KeysRef> parts) {
        this(instant, parts, null);
    }

    public TailCommit withEach(UnaryOperator<KeysRef> part) {
        return new TailCommit(instant, parts.stream().map(part).toList(), scopes, ignored);
    }

    @Nullable
    Positions ignoredIn(int part) {
        return ignored == null ? null : ignored.get(part);
    }

    /** For a source's commit. */
    public DeleteScope scopeOf(int part) {
        return Objects.requireNonNull(scopes).get(part);
    }

    /** Those that have keys, in write order. */
    public static List<PartKeys> partsOf(Collection<TailCommit> commits) {
        List<PartKeys> parts = new ArrayList<>();
        for (TailCommit commit : commits) {
            for (int part = 0; part < commit.parts.size(); part++) {
                if (commit.parts.get(part).count() > 0) {
                    parts.add(new PartKeys(commit.instant, part, commit.parts.get(part), commit.ignoredIn(part)));
                }
            }
        }
        return parts;
    }

    public long keyCount() {
        return parts.stream().mapToLong(KeysRef::count).sum();
    }
}
