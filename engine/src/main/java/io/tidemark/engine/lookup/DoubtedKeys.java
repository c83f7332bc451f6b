package io.tidemark.engine.lookup;

import io.tidemark.core.CacheKey;
import io.tidemark.core.ReadRoom;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.liveness.FileCheck;
import io.tidemark.engine.liveness.TableView;
import io.tidemark.engine.lookup.SpreadFetch.Want;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.key.KeyEncoder;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.schema.Column;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Decides the doubted deletes of whole files. Each takes a page of keys, and may stay in the log for days, so workers read the
 * keys and the server keeps their digests.
 */
record DoubtedKeys(TableView view, SpreadFetch spread) {
    private static final int BYTES_PER_DIGEST = 96;
    private static final double KEYS_PER_BATCH = 1 << 16;

    /** The digests of more would take too much memory, and reading the file's keys in a row costs less. */
    private static final int MOST_KEYS_OF_FILE = 1 << 18;

    private record DigestsKey(ParquetSource origin, List<Column> columns) implements CacheKey {}

    /** @param digests by position, of those keys in doubt that have been read */
    private record Doubted(FileCheck check, Map<Integer, KeyDigest> digests, Want unread) {}

    /** Leaves out the files that are not settled, all of whose keys must be read anyway. */
    void decide(List<FileCheck> checks) {
        List<Doubted> files = checks.stream()
                .filter(check -> !check.unsettled() && check.inDoubt().length > 0)
                .filter(check -> check.inDoubt().length <= MOST_KEYS_OF_FILE)
                .map(this::withKnownDigests)
                .toList();
        for (List<Doubted> batch : Groups.packed(files, file -> file.unread.positions().length / KEYS_PER_BATCH)) {
            Map<Long, List<Object[]>> ofWorkers;
            try (ReadRoom room = ReadRoom.ofReader(view.readers().scheduler())) {
                ofWorkers = spread.fetch(batch.stream().map(Doubted::unread).toList(), room);
            }
            view.fanout().map(batch, file -> {
                if (file.unread.positions().length > 0) {
                    learn(
                            file,
                            Objects.requireNonNullElseGet(
                                    ofWorkers.get(file.unread.file().id()), () -> read(file.unread)));
                }
                file.digests.forEach(file.check::decide);
                return file;
            });
        }
    }

    private Doubted withKnownDigests(FileCheck check) {
        Map<Integer, KeyDigest> cached = view.readers().cache().ifPresent(keyOf(check));
        Map<Integer, KeyDigest> known = cached == null ? new HashMap<>() : new HashMap<>(cached);
        int[] unread = Arrays.stream(check.inDoubt())
                .filter(position -> !known.containsKey(position))
                .toArray();
        return new Doubted(check, known, new Want(check.file(), keyColumns(), unread));
    }

    private List<Object[]> read(Want want) {
        return view.readers().parquet().fetch(want.file().source(), want.columns(), want.positions());
    }

    private void learn(Doubted file, List<Object[]> keys) {
        KeyEncoder encoder = new KeyEncoder(keyColumns());
        for (int i = 0; i < keys.size(); i++) {
            byte[] key = encoder.encode(keys.get(i));
            file.digests.put(file.unread.positions()[i], KeyDigest.of(key, 0, key.length));
        }
        view.readers().cache().put(keyOf(file.check), file.digests, (long) BYTES_PER_DIGEST * file.digests.size());
    }

    private DigestsKey keyOf(FileCheck check) {
        return new DigestsKey(check.file().source(), keyColumns());
    }

    private List<Column> keyColumns() {
        return view.state().deleteKey();
    }
}
