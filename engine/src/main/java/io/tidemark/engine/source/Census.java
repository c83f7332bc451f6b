package io.tidemark.engine.source;

import java.util.List;
import java.util.function.Function;

/**
 * Some of a snapshot's data files, read afresh.
 *
 * @param deletes all of the snapshot's delete files, at least in the first share
 * @param deletesOf the position deletes that apply to one of the data files, by the format's own rules
 */
public record Census(
        List<SourceFile> data, List<SourceFile> deletes, Function<SourceFile, List<SourceFile>> deletesOf) {}
