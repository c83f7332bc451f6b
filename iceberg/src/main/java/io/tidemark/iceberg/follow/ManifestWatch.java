package io.tidemark.iceberg.follow;

import io.tidemark.core.Scheduler;
import io.tidemark.engine.source.Sources;
import io.tidemark.iceberg.metadata.Json;
import io.tidemark.iceberg.metadata.StoreFileIO;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.state.SourceSnapshot;
import io.tidemark.timeline.state.TableState;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.jspecify.annotations.Nullable;

/** Looks at the tags of a snapshot's list and manifests, a few at a time. What it has not seen before, it holds to the list's claims and time. */
final class ManifestWatch implements Sources.OverwriteWatch {
    private static final int MANIFESTS_PER_LOOK = 16;

    private final StoreFileIO io;
    private final ObjectStore store;
    private final Scheduler scheduler;
    private final Map<String, String> tags = new HashMap<>();

    /** By path, in the order in which they are to be looked at. */
    private final SequencedMap<String, Long> lengths = new LinkedHashMap<>();

    private String listing = "";
    private boolean claimsHold = true;

    /** The newest time of a manifest that was a sign, and of one that a comparison has since found right. */
    private Instant latestLate = Instant.MIN;

    private Instant clearedThrough = Instant.MIN;

    ManifestWatch(StoreFileIO io, ObjectStore store, Scheduler scheduler) {
        this.io = io;
        this.store = store;
        this.scheduler = scheduler;
    }

    @Override
    public boolean findsASign(TableState table) {
        if (!(Objects.requireNonNull(table.following()).position() instanceof SourceSnapshot position)
                || position.listing().isEmpty()) {
            return false;
        }
        Snapshot snapshot = SnapshotParser.fromJson(position.listing());
        boolean sign = false;
        if (!position.listing().equals(listing)) {
            Map<String, Long> listed =
                    Json.read("manifest list of the source", () -> snapshot.allManifests(io)).stream()
                            .collect(Collectors.toMap(ManifestFile::path, ManifestFile::length, (one, _) -> one));
            lengths.keySet().retainAll(listed.keySet());
            tags.keySet().retainAll(listed.keySet());
            lengths.putAll(listed);
            sign = claimsHold && filesIn(snapshot) != table.files().live().files();
        }
        List<String> paths = Stream.concat(
                        Stream.ofNullable(snapshot.manifestListLocation()),
                        lengths.keySet().stream().limit(MANIFESTS_PER_LOOK))
                .toList();
        CompletableFuture<List<Optional<ObjectInfo>>> looking =
                scheduler.fork(() -> scheduler.map(paths, MANIFESTS_PER_LOOK + 1, path -> store.stat(io.locate(path))));
        sign |= anyIsNewerThanItsList(snapshot, paths);
        List<Optional<ObjectInfo>> found = scheduler.await(looking);
        for (int i = 0; i < paths.size(); i++) {
            sign |= isUnexpected(paths.get(i), found.get(i).orElse(null));
        }
        listing = position.listing();
        return sign;
    }

    @Override
    public void noteFalseAlarm() {
        if (latestLate.isAfter(clearedThrough)) {
            // In a copied table most manifests may be newer than their list.
            clearedThrough = Collections.max(List.of(latestLate, Instant.ofEpochMilli(scheduler.nowMillis())));
        } else {
            claimsHold = false;
        }
    }

    /** A list has the lengths of its manifests, so it is written after them. Later changes show in their tags. */
    private boolean anyIsNewerThanItsList(Snapshot snapshot, List<String> paths) {
        List<String> unseen = paths.stream()
                .filter(path -> lengths.containsKey(path) && !tags.containsKey(path))
                .toList();
        if (unseen.isEmpty() || !(snapshot.manifestListLocation() instanceof String list)) {
            return false;
        }
        List<Optional<Instant>> times = scheduler.map(
                Stream.concat(Stream.of(list), unseen.stream()).toList(),
                MANIFESTS_PER_LOOK + 1,
                path -> store.modifiedAt(io.locate(path)));
        Instant newest =
                times.stream().flatMap(Optional::stream).reduce(Instant.MIN, BinaryOperator.maxBy(Instant::compareTo));
        boolean late = times.getFirst().filter(newest::isAfter).isPresent() && newest.isAfter(clearedThrough);
        if (late && newest.isAfter(latestLate)) {
            latestLate = newest;
        }
        return late;
    }

    private boolean isUnexpected(String path, @Nullable ObjectInfo found) {
        Long length = lengths.get(path);
        if (length != null) {
            lengths.putLast(path, length);
        }
        if (found == null) {
            return false;
        }
        return tags.put(path, found.etag()) instanceof String before
                ? !before.equals(found.etag())
                : claimsHold && length != null && length != found.size();
    }

    private long filesIn(Snapshot snapshot) {
        return snapshot.dataManifests(io).stream()
                .flatMap(manifest -> Stream.of(manifest.addedFilesCount(), manifest.existingFilesCount()))
                .filter(Objects::nonNull)
                .mapToLong(Integer::longValue)
                .sum();
    }
}
