package io.tidemark.engine.follow;

import io.tidemark.engine.Storage;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourceReader;
import io.tidemark.format.schema.Column;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Reads what equality deletes hold in an index's columns, as the keys of that index. */
public record ReadDeletedKeys(String layout, List<SourceFile> deletes, List<Column> columns)
        implements SourceTask<ReadDeletedKeys.Keys> {

    public record Keys(List<byte[]> list) {}

    @Override
    public Keys run(Storage node, SourceReader source) {
        return new Keys(node
                .scheduler()
                .map(
                        deletes,
                        EqualityDeletes.parallelReads(node, deletes.stream()),
                        file -> keysOf(file, columns, node, source))
                .stream()
                .flatMap(List::stream)
                .toList());
    }

    @Override
    public Stream<SourceFile> deleteFiles() {
        return deletes.stream();
    }

    @Override
    public Class<Keys> resultType() {
        return Keys.class;
    }

    static List<byte[]> keysOf(SourceFile deletes, List<Column> columns, Storage node, SourceReader source) {
        List<byte[]> keys = new ArrayList<>();
        EqualityDeletes.forEachKey(
                deletes,
                columns,
                node,
                source,
                (_, bytes, start, end) -> keys.add(Arrays.copyOfRange(bytes, start, end)));
        return keys;
    }
}
