package io.tidemark.engine.follow;

import io.tidemark.engine.Storage;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourceReader;
import java.util.List;
import java.util.stream.Stream;

/** Finds the data files that position deletes name, where their entry does not say. */
public record ListTargets(String layout, List<SourceFile> deletes) implements SourceTask<ListTargets.Locations> {
    private static final int PARALLEL_READS = 8;

    /** In the order of the delete files. */
    public record Locations(List<List<String>> list) {}

    @Override
    public Locations run(Storage node, SourceReader source) {
        return new Locations(node.scheduler()
                .map(
                        deletes,
                        PARALLEL_READS,
                        file -> source.positions(file).keySet().stream()
                                .sorted()
                                .toList()));
    }

    @Override
    public Stream<SourceFile> deleteFiles() {
        return deletes.stream();
    }

    @Override
    public Class<Locations> resultType() {
        return Locations.class;
    }
}
