package io.tidemark.iceberg.read;

import io.tidemark.core.CacheKey;
import io.tidemark.engine.Storage;
import io.tidemark.format.part.TablePaths;
import io.tidemark.iceberg.metadata.IcebergPaths;
import io.tidemark.iceberg.metadata.Manifest;
import io.tidemark.iceberg.metadata.MetadataFolder;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.health.Standing;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads a stored manifest list and its manifests before a client is sent there, since the client would take what is left
 * of a damaged one for the whole.
 *
 * @param current that snapshot's are read at each load. A load can list thousands of others, which are read once a minute
 *     and whenever a listing shows that they have changed.
 */
record ListCheck(Storage context, TablePaths table, MetadataFolder folder, boolean current, Listing listing) {
    private static final int PARALLEL_READS = 16;

    private record Passed(TablePaths origin, ObjectInfo object, long minute) implements CacheKey {}

    /** What the table's folder holds. One load lists it at most once. */
    static final class Listing {
        private final ObjectStore store;
        private final TablePaths table;
        private @Nullable Map<String, ObjectInfo> byPath;

        Listing(ObjectStore store, TablePaths table) {
            this.store = store;
            this.table = table;
        }

        synchronized @Nullable ObjectInfo find(String path) {
            // A listing needs every store, and only saves reads.
            if (store.health().standings().contains(Standing.AWAY)) {
                return null;
            }
            if (byPath == null) {
                byPath = store.list(table.iceberg(), Integer.MAX_VALUE).stream()
                        .collect(Collectors.toMap(
                                object -> IcebergPaths.of(store, object.location()), object -> object));
            }
            return byPath.get(path);
        }
    }

    boolean passes(String list) {
        return readUnlessJustPassed(list, Manifest::decodeList, manifests -> 2L * list.length() * manifests.size())
                .filter(this::areIntact)
                .isPresent();
    }

    private boolean areIntact(Map<String, Long> lengths) {
        List<Map.Entry<String, Long>> stored = lengths.entrySet().stream()
                .filter(manifest -> MetadataFolder.isStoredManifest(manifest.getKey()))
                .toList();
        return !context.scheduler()
                .map(stored, PARALLEL_READS, manifest -> isIntact(manifest.getKey(), manifest.getValue()))
                .contains(false);
    }

    private boolean isIntact(String manifest, long listedLength) {
        return readUnlessJustPassed(manifest, bytes -> bytes.length, _ -> 0)
                .filter(length -> length == listedLength)
                .isPresent();
    }

    /** Empty if the file is damaged or missing. */
    private <T> Optional<T> readUnlessJustPassed(
            String path, Function<byte[], T> summary, ToLongFunction<T> heapBytes) {
        if (current || !(listing.find(path) instanceof ObjectInfo object)) {
            return folder.readIntact(path).map(summary);
        }
        Passed key = new Passed(
                table,
                object,
                TimeUnit.NANOSECONDS.toMinutes(context.scheduler().nanoTime()));
        return Optional.ofNullable(context.cache().<T>ifPresent(key)).or(() -> {
            Optional<T> read = folder.readIntact(path).map(summary);
            read.ifPresent(value -> context.cache().put(key, value, path.length() + heapBytes.applyAsLong(value)));
            return read;
        });
    }
}
