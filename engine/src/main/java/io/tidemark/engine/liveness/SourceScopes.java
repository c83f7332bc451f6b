package io.tidemark.engine.liveness;

import io.tidemark.format.schema.Column;
import io.tidemark.format.tail.PartKeys;
import io.tidemark.timeline.state.DeleteScope;
import io.tidemark.timeline.state.Provenance;
import io.tidemark.timeline.state.SourceKey;
import io.tidemark.timeline.state.TableState;
import io.tidemark.timeline.state.TailCommit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Which parts of a followed table's tail apply to a file.
 *
 * @param commits by instant
 * @param provenances by file id; null for a file that no part can reach
 */
public record SourceScopes(
        Map<Long, TailCommit> commits, Collection<SourceKey> keys, LongFunction<@Nullable Provenance> provenances) {
    /** The parts that apply to a file's values in some columns. */
    public record Reach(List<Column> columns, Predicate<PartKeys> parts) {}

    public static SourceScopes of(TableState state) {
        return new SourceScopes(
                state.tail().commits(), state.tail().ofSource().keys().values(), state::provenanceForTail);
    }

    /** One for each key whose deletes after an instant may kill a row of the file. */
    public List<Reach> reaching(long fileId, long after) {
        List<Reach> found = new ArrayList<>(1);
        if (provenances.apply(fileId) instanceof Provenance file) {
            for (SourceKey key : keys) {
                if (key.mayReachAfter(after, file)) {
                    found.add(new Reach(key.columns(), part -> applies(part, key, fileId, file)));
                }
            }
        }
        return found;
    }

    private boolean applies(PartKeys part, SourceKey key, long fileId, Provenance file) {
        DeleteScope scope = Objects.requireNonNull(commits.get(part.instant())).scopeOf(part.part());
        return scope.key() == key.id() && scope.reaches(fileId, file);
    }
}
