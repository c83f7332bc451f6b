package io.tidemark.engine.follow;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeName;
import io.tidemark.engine.Storage;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourcePart;
import io.tidemark.engine.source.SourceReader;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Reads some parts of a snapshot's list of files.
 *
 * @param most it stops once the entries {@linkplain #weightOf weigh} more than this, unless that is 0
 */
@JsonTypeName("ReadManifests")
public record ReadParts(
        String layout, @JsonProperty("manifests") List<SourcePart> parts, long most)
        implements SourceTask<ReadParts.Entries> {
    /** A data file takes about this many times the heap of a delete file, which is never opened here and never kept. */
    static final int WEIGHT_OF_A_FILE = 4;

    public record Entries(List<SourceFile> list) {}

    @Override
    public Entries run(Storage node, SourceReader source) {
        AtomicLong room = new AtomicLong(most == 0 ? Long.MAX_VALUE : most);
        return new Entries(node
                .scheduler()
                .map(
                        parts,
                        SourceTask.parallelReads(node),
                        part -> source.files(part, file -> room.addAndGet(-weightOf(file)) >= 0))
                .stream()
                .flatMap(List::stream)
                .toList());
    }

    @Override
    public Class<Entries> resultType() {
        return Entries.class;
    }

    static int weightOf(SourceFile file) {
        return file.holdsRows() ? WEIGHT_OF_A_FILE : 1;
    }
}
