package io.tidemark.timeline.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.schema.Schema;
import io.tidemark.store.Slice;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A deletion by condition that is under way, and its progress. It searches the files of its {@link Pin}, which compaction
 * leaves alone meanwhile.
 *
 * @param probe the same condition on a ready index, if there is one
 * @param searchedBelow the files with lower ids have been searched
 * @param author the name of the token that began it
 */
public record Deletion(
        String requestId,
        RowCondition condition,
        @Nullable RowCondition probe,
        long searchedBelow,
        List<Found> found,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String author) {

    private static final String NAME_PREFIX = "\0deletion ";

    /**
     * The matches in some files, dead ones included.
     *
     * @param whole the ids of those whose rows all match
     * @param rows by the id of each other file that has any, a vector of them whose instants mean nothing
     */
    public record Found(List<Long> whole, Map<Long, Slice> rows) {}

    /**
     * Its request id is apart from those of commits. The receipt of a file is kept for good, so one in that place makes a
     * very late repeat expire, which would otherwise kill later writes.
     */
    public Ledger.Claim claim() {
        String name = NAME_PREFIX + requestId;
        StringBuilder whole =
                new StringBuilder(name).append(condition.keys().terms().texts());
        condition.keyRanges().stream()
                .map(RowCondition.Range::of)
                .forEach(range ->
                        whole.append(' ').append(range.from()).append('-').append(range.to()));
        return new Ledger.Claim(name, List.of(), List.of(whole.toString()));
    }

    /** The id that its client gave, if the claim is a deletion's. */
    static Optional<String> requestIdOf(Ledger.Claim claim) {
        return Optional.of(claim.requestId())
                .filter(name -> name.startsWith(NAME_PREFIX))
                .map(name -> name.substring(NAME_PREFIX.length()));
    }

    public Deletion searched(long below, List<Found> more) {
        return new Deletion(
                requestId,
                condition,
                probe,
                below,
                Stream.concat(found.stream(), more.stream()).toList(),
                author);
    }

    /** Whether its condition is on a column that the table is partitioned by. */
    public boolean isByPartitionOf(Schema schema) {
        IndexTerms terms = condition.keys().terms();
        return terms.plain() && schema.partitionedBy(terms.sources().getFirst().id());
    }

    public Deletion by(@Nullable String name) {
        return new Deletion(requestId, condition, probe, searchedBelow, found, name);
    }

    /** The ledger remembers under this name when it failed. */
    public String nameOfFailure() {
        return NAME_PREFIX + requestId;
    }

    /** The pin of the deletion that is under way with this request id. */
    public OptionalLong pinIn(TableState state) {
        return state.pins().values().stream()
                .filter(pin -> pin.deletion() instanceof Deletion begun && begun.requestId.equals(requestId))
                .mapToLong(Pin::id)
                .findFirst();
    }

    /** Whether a deletion that is under way goes by the positions of this file's rows. */
    public static boolean holds(TableState state, long fileId) {
        return state.pins().values().stream().anyMatch(pin -> pin.deletion() != null && fileId < pin.fileIds());
    }
}
