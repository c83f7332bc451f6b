package io.tidemark.engine.follow;

import com.fasterxml.jackson.annotation.JsonTypeName;
import io.tidemark.core.Since;
import io.tidemark.engine.Storage;
import io.tidemark.engine.source.SourcePart;
import io.tidemark.engine.source.SourceReader;
import java.util.List;
import java.util.function.Function;

/**
 * Divides a snapshot's list of files, for several workers to read.
 *
 * @param slots that will read it, or 0 to leave large parts whole
 */
@JsonTypeName("ListManifests")
public record ListParts(
        String layout,
        String listing,
        @Since(SourcePart.LEVEL_OF_RANGES) int slots) implements SourceTask<ListParts.Parts> {
    static final double MOST_ENTRIES_PER_TASK = 20_000;
    private static final double LEAST_ENTRIES_PER_TASK = 2_000;

    public record Parts(List<SourcePart> list) {}

    @Override
    public Parts run(Storage node, SourceReader source) {
        List<SourcePart> parts = source.parts(listing);
        double perTask = entriesPerTask(parts, slots);
        Function<SourcePart, List<SourcePart>> divided = part -> slots > 0 && part.files() > 2 * perTask
                ? source.divide(part, (int) Math.ceil(part.files() / perTask))
                : List.of(part);
        return new Parts(node.scheduler().map(parts, SourceTask.parallelReads(node), divided).stream()
                .flatMap(List::stream)
                .toList());
    }

    static double entriesPerTask(List<SourcePart> parts, int slots) {
        return Math.clamp(
                parts.stream().mapToDouble(SourcePart::files).sum() / Math.max(1, slots),
                LEAST_ENTRIES_PER_TASK,
                MOST_ENTRIES_PER_TASK);
    }

    @Override
    public Class<Parts> resultType() {
        return Parts.class;
    }
}
