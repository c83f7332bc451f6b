package io.tidemark.engine.follow;

import com.fasterxml.jackson.annotation.JsonTypeName;
import io.tidemark.engine.Storage;
import io.tidemark.engine.source.SourcePart;
import io.tidemark.engine.source.SourceReader;
import java.util.List;

/** Divides a snapshot's list of files, for several workers to read. */
@JsonTypeName("ListManifests")
public record ListParts(String layout, String listing) implements SourceTask<ListParts.Parts> {
    public record Parts(List<SourcePart> list) {}

    @Override
    public Parts run(Storage node, SourceReader source) {
        return new Parts(source.parts(listing));
    }

    @Override
    public Class<Parts> resultType() {
        return Parts.class;
    }
}
