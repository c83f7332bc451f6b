package io.tidemark.engine.verify;

import io.tidemark.engine.Storage;
import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.liveness.FileCheck;
import io.tidemark.engine.liveness.Liveness;
import io.tidemark.engine.liveness.LoggedDeletes;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.key.KeyEncoder;
import io.tidemark.format.run.Search;
import io.tidemark.format.schema.Column;
import io.tidemark.timeline.state.DataFile;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Gives the digest of the record key of some rows, as two numbers each, or that of no key for a dead row.
 *
 * @param files in id order, each with at least one of the addresses, which ascend
 * @param log the files are settled through its instant
 */
record RowSurvey(List<Column> keyColumns, List<DataFile> files, long[] addresses, LoggedDeletes log)
        implements Survey<long[]> {
    private static final int PARALLEL_FILES = 8;

    @Override
    public long[] take(Storage node) {
        Readers readers = Readers.of(node);
        return take(readers, new Liveness(readers, keyColumns, log));
    }

    long[] take(Readers readers, Liveness liveness) {
        long[] digests = new long[2 * addresses.length];
        List<FileCheck> checks = liveness.check(files, addresses);
        readers.scheduler().map(checks, PARALLEL_FILES, check -> readKeys(readers, check, digests));
        liveness.confirm(checks);
        checks.forEach(check -> rowsOf(check)
                .filter(row -> check.kills(Address.position(addresses[row])))
                .forEach(row -> put(digests, row, KeyDigest.NONE)));
        return digests;
    }

    private FileCheck readKeys(Readers readers, FileCheck check, long[] digests) {
        readers.scheduler().betweenSteps();
        int[] rows = rowsOf(check)
                .filter(row -> !check.kills(Address.position(addresses[row])))
                .toArray();
        int[] positions =
                Arrays.stream(rows).map(row -> Address.position(addresses[row])).toArray();
        List<Object[]> keys = rows.length == 0
                ? List.of()
                : readers.parquet().open(check.file().source()).fetch(keyColumns, positions);
        KeyEncoder encoder = new KeyEncoder(keyColumns);
        for (int i = 0; i < rows.length; i++) {
            byte[] key = encoder.encode(keys.get(i));
            check.offer(positions[i], key, 0, key.length);
            put(digests, rows[i], KeyDigest.of(key, 0, key.length));
        }
        return check;
    }

    private IntStream rowsOf(FileCheck check) {
        long id = check.file().id();
        return IntStream.range(firstOf(id), firstOf(id + 1));
    }

    private int firstOf(long fileId) {
        return Search.first(0, addresses.length, row -> Address.fileId(addresses[row]) >= fileId);
    }

    private static void put(long[] digests, int row, KeyDigest digest) {
        digests[2 * row] = digest.high();
        digests[2 * row + 1] = digest.low();
    }

    @Override
    public Class<long[]> resultType() {
        return long[].class;
    }
}
