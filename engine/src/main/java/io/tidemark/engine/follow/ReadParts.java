package io.tidemark.engine.follow;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeName;
import io.tidemark.core.Since;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourcePart;
import io.tidemark.engine.source.SourceReader;
import java.util.List;

/**
 * Reads some parts of a snapshot's list of files.
 *
 * @param most it returns no more than this, unless that is 0
 */
@JsonTypeName("ReadManifests")
public record ReadParts(
        String layout,
        @JsonProperty("manifests") List<SourcePart> parts,
        @Since(4) int most) implements SourceTask<ReadParts.Entries> {
    public record Entries(List<SourceFile> list) {}

    @Override
    public Entries run(NodeContext node, SourceReader source) {
        int limit = most == 0 ? Integer.MAX_VALUE : most;
        return new Entries(
                node.scheduler().map(parts, SourceTask.parallelReads(node), part -> source.files(part, limit)).stream()
                        .flatMap(List::stream)
                        .limit(limit)
                        .toList());
    }

    @Override
    public Class<Entries> resultType() {
        return Entries.class;
    }
}
