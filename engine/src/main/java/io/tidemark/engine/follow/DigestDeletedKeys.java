package io.tidemark.engine.follow;

import io.tidemark.engine.Storage;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourceReader;
import io.tidemark.format.key.DigestRows;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.schema.Column;
import java.util.List;
import java.util.stream.Stream;

/**
 * Reads what equality deletes hold in a hash index's columns.
 *
 * @param firstNumber that of the first file among its round's
 */
public record DigestDeletedKeys(String layout, List<SourceFile> deletes, int firstNumber, List<Column> columns)
        implements SourceTask<DigestDeletedKeys.Digested> {
    /** @param rows {@link DigestRows} of each key's hash, its file's number and its digest */
    @SuppressWarnings("ArrayRecordComponent")
    public record Digested(byte[] rows) {}

    @Override
    public Digested run(Storage node, SourceReader source) {
        List<List<byte[]>> keys = node.scheduler()
                .map(
                        deletes,
                        EqualityDeletes.parallelReads(node, deletes.stream()),
                        file -> ReadDeletedKeys.keysOf(file, columns, node, source));
        DigestRows rows = new DigestRows();
        for (int i = 0; i < keys.size(); i++) {
            for (byte[] key : keys.get(i)) {
                rows.add(KeyHash.of(key), firstNumber + i, KeyDigest.of(key, 0, key.length));
            }
        }
        return new Digested(rows.encode(0, rows.size()));
    }

    @Override
    public Stream<SourceFile> deleteFiles() {
        return deletes.stream();
    }

    @Override
    public Class<Digested> resultType() {
        return Digested.class;
    }
}
