package io.tidemark.engine.follow;

import io.tidemark.engine.NodeContext;
import io.tidemark.engine.source.SourceManifest;
import io.tidemark.engine.source.SourceReader;
import java.util.List;

/** Reads a snapshot's list of manifests. */
public record ListManifests(String layout, String listing) implements SourceTask<ListManifests.Manifests> {
    public record Manifests(List<SourceManifest> list) {}

    @Override
    public Manifests run(NodeContext node, SourceReader source) {
        return new Manifests(source.manifests(listing));
    }

    @Override
    public Class<Manifests> resultType() {
        return Manifests.class;
    }
}
