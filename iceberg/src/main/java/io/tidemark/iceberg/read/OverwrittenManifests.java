package io.tidemark.iceberg.read;

import io.tidemark.core.CacheKey;
import io.tidemark.core.Envelope;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.ReadCache;
import io.tidemark.engine.cluster.server.SourceView;
import io.tidemark.format.part.TablePaths;
import io.tidemark.iceberg.metadata.IcebergPaths;
import io.tidemark.iceberg.metadata.StoreFileIO;
import io.tidemark.timeline.state.SourceSnapshot;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.jspecify.annotations.Nullable;

/**
 * Notices, from what one plan reads anyway, that a source may have changed a manifest or a list after the table followed it. The
 * snapshot is then compared with the table, so that the plan gives no other rows than a scan.
 */
final class OverwrittenManifests {
    private static final int BYTES_PER_PATH = 400;
    /** A plan makes no pass over more files than this. */
    private static final int MOST_FILES_TO_MATCH = 2_000;

    private record Version(int length, int checksum) {}

    /** The version of a file that this server last found to be the table's. */
    private record AcceptedKey(TablePaths origin, String path) implements CacheKey {}

    /** Present once a source's lengths or counts have proved false, after which they are no sign of anything. */
    private record CarelessKey(TablePaths origin) implements CacheKey {}

    /** The snapshot that awaits a comparison or its mending. Later plans have its manifests cached, and would see no sign. */
    private record DoubtKey(TablePaths origin, long comparedAt) implements CacheKey {}

    private final ReadCache cache;
    private final SourceView source;
    private final TableState state;
    private final StoreFileIO io;
    private final Map<String, Version> read = new ConcurrentHashMap<>();

    OverwrittenManifests(ReadCache cache, SourceView source, TableState state, StoreFileIO io) {
        this.cache = cache;
        this.source = source;
        this.state = state;
        this.io = io.watchedBy(
                (path, bytes) -> read.put(path, new Version(bytes.length, Envelope.checksum(bytes, 0, bytes.length))));
    }

    StoreFileIO io() {
        return io;
    }

    /** Throws {@code unavailable} if the table differs from the snapshot, and has it mended. */
    void refuse(Snapshot snapshot, List<DataFile> planned) {
        boolean changed = read.keySet().stream()
                .anyMatch(path -> accepted(path) instanceof Version known && !known.equals(read.get(path)));
        boolean unlikeItsList = cache.ifPresent(new CarelessKey(state.paths())) == null
                && (hasOtherLength(snapshot) || hasOtherTotals(snapshot));
        DoubtKey doubt = new DoubtKey(
                state.paths(), Objects.requireNonNull(state.following()).comparedAt());
        long doubted = Objects.requireNonNullElse(cache.ifPresent(doubt), SourceSnapshot.NO_ID);
        boolean suspect = changed || unlikeItsList || hasUnknownFile(snapshot, planned);
        if (suspect) {
            doubted = snapshot.snapshotId();
            cache.put(doubt, doubted, 0);
        }
        if (doubted != SourceSnapshot.NO_ID) {
            Optional<Boolean> differs = source.history().differsFrom(snapshot.snapshotId());
            if (differs.orElse(false)) {
                throw ErrorCode.UNAVAILABLE.error(
                        "Table '" + state.name() + "' differs from snapshot " + snapshot.snapshotId()
                                + " of its source, which seems to have overwritten a manifest. It is being mended, so try again.");
            }
            if (doubted == snapshot.snapshotId()) {
                cache.put(doubt, SourceSnapshot.NO_ID, 0);
            }
            if (differs.isPresent() && unlikeItsList && !changed) {
                cache.put(new CarelessKey(state.paths()), true, 0);
            }
        }
        read.forEach((path, version) -> cache.put(new AcceptedKey(state.paths(), path), version, BYTES_PER_PATH));
    }

    private @Nullable Version accepted(String path) {
        return cache.ifPresent(new AcceptedKey(state.paths(), path));
    }

    private boolean hasOtherLength(Snapshot snapshot) {
        return snapshot.allManifests(io).stream()
                .anyMatch(manifest -> read.get(manifest.path()) instanceof Version found
                        && found.length() != manifest.length()
                        && accepted(manifest.path()) == null);
    }

    private boolean hasOtherTotals(Snapshot snapshot) {
        return isLatest(snapshot)
                && SourceManifests.filesOf(snapshot, io) != state.files().live().files();
    }

    private boolean hasUnknownFile(Snapshot snapshot, List<DataFile> planned) {
        if (!isLatest(snapshot)
                || state.files().stored().files() > MOST_FILES_TO_MATCH
                || read.keySet().stream().allMatch(path -> accepted(path) != null)) {
            return false;
        }
        Set<String> held = state.filesAt(state.instant())
                .map(file -> file.source().location())
                .collect(Collectors.toSet());
        return planned.stream()
                .map(DataFile::location)
                .anyMatch(path -> !held.contains(IcebergPaths.toUri(path)) && !held.contains(io.locate(path)));
    }

    /** A source that has moved has the same ids, but other lists. */
    private boolean isLatest(Snapshot snapshot) {
        return Objects.requireNonNull(state.following()).position() instanceof SourceSnapshot position
                && position.id() == snapshot.snapshotId()
                && Objects.equals(
                        SnapshotParser.fromJson(position.listing()).manifestListLocation(),
                        snapshot.manifestListLocation());
    }
}
