package io.tidemark.engine.follow;

import io.tidemark.engine.NodeContext;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourceManifest;
import io.tidemark.engine.source.SourceReader;
import java.util.List;

/** Reads all the entries of some manifests. */
public record ReadManifests(String layout, List<SourceManifest> manifests)
        implements SourceTask<ReadManifests.Entries> {
    public record Entries(List<SourceFile> list) {}

    @Override
    public Entries run(NodeContext node, SourceReader source) {
        return new Entries(node.scheduler().map(manifests, SourceTask.parallelReads(node), source::files).stream()
                .flatMap(List::stream)
                .toList());
    }

    @Override
    public Class<Entries> resultType() {
        return Entries.class;
    }
}
