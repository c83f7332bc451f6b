package io.tidemark.simulation.source;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.engine.source.SourcePart;
import io.tidemark.format.schema.Schema;
import io.tidemark.simulation.model.Cells;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.timeline.state.SourceName;
import io.tidemark.timeline.state.SourceSnapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The source's catalog: its snapshots, the rows of each, and the objects that its cleanup has deleted. */
public final class ModelSource {
    public static final SourceName NAME = new SourceName("lake", "db.events");
    public static final String UUID = "the-source";

    /** A snapshot's id is this and its sequence number. */
    static final long ID_BEFORE_THE_FIRST = 1_000_000;

    record Manifest(SourcePart listed, List<SourceFile> files) {}

    /** @param rows kept by the writer as it goes, and never derived from the files */
    record Version(SourceSnapshot snapshot, long sequence, List<Manifest> manifests, List<Object[]> rows) {
        Stream<SourceFile> files() {
            return manifests.stream().flatMap(manifest -> manifest.files.stream());
        }

        Stream<String> objects() {
            return Stream.of(
                            Stream.of(snapshot.listing()),
                            manifests.stream().map(manifest -> manifest.listed.path()),
                            files().map(SourceFile::location))
                    .flatMap(Function.identity());
        }
    }

    private final Schema schema;
    private final ObjectStore objects;
    private final Map<Long, Version> everCommitted = new TreeMap<>();
    private final Map<Long, Version> retained = new TreeMap<>();
    private final List<Version> everCurrent = new ArrayList<>();

    /** By their places in that, the snapshots that a commit has brought beneath another. */
    private final NavigableSet<Integer> neverShown = new TreeSet<>();

    private final Set<Integer> unlogged = new HashSet<>();
    private final NavigableMap<Long, Integer> placeByNanos = new TreeMap<>(Map.of(Long.MIN_VALUE, 0));
    private final LongSupplier nanos;
    private final Map<String, Long> commitByLocation = new HashMap<>();
    private final Set<String> deleted = new HashSet<>();
    private final Map<Scheduler, Long> blindUntilNanos = new HashMap<>();
    private final Set<Scheduler> refused = new HashSet<>();
    private final Map<Scheduler, Duration> lateAnswers = new HashMap<>();
    private final Map<Scheduler, Duration> stalls = new HashMap<>();
    private final Set<Long> heldBack = new HashSet<>();
    private long looks;
    private boolean away;
    private boolean delta;
    private boolean counts = true;

    public ModelSource(Schema schema, ObjectStore objects, LongSupplier nanos) {
        this.nanos = nanos;
        this.objects = objects;
        this.schema = schema;
        Version empty = new Version(SourceSnapshot.none(0), 0, List.of(), List.of());
        everCommitted.put(SourceSnapshot.NO_ID, empty);
        everCurrent.add(empty);
    }

    public List<List<@Nullable Object>> rowsOf(long snapshotId) {
        return Objects.requireNonNull(everCommitted.get(snapshotId)).rows.stream()
                .map(Cells::row)
                .toList();
    }

    /** The ids of the snapshots that have been on the main branch, in turn. */
    public List<Long> history() {
        return everCurrent.stream().map(version -> version.snapshot.id()).toList();
    }

    /** Those of them, from a place on, that its own readers could see as the current one. */
    public List<Long> headsFrom(int place) {
        return IntStream.range(place, everCurrent.size())
                .filter(turn -> !neverShown.contains(turn))
                .mapToObj(turn -> everCurrent.get(turn).snapshot.id())
                .toList();
    }

    /**
     * Makes one commit of all that these steps write. They must not wait.
     *
     * @param logsEach as PyIceberg does. Iceberg's Java library logs only the last.
     */
    public void atOnce(boolean logsEach, Runnable steps) {
        int first = everCurrent.size();
        steps.run();
        for (int place = first; place < everCurrent.size() - 1; place++) {
            neverShown.add(place);
            if (!logsEach) {
                unlogged.add(place);
            }
        }
    }

    /** Where in the {@link #history} the snapshot is that was current that long ago. */
    public int placeInHistory(Duration ago) {
        return Objects.requireNonNull(placeByNanos.floorEntry(nanos.getAsLong() - ago.toNanos()))
                .getValue();
    }

    /** Whether a reader of the source itself could read this snapshot now. */
    public boolean serves(long snapshotId) {
        return retained.get(snapshotId) instanceof Version version && hasFilesOf(version);
    }

    public boolean hasRolledBack(long snapshotId) {
        return ancestry().stream().noneMatch(version -> version.snapshot.id() == snapshotId);
    }

    /** From now on it has one line of versions and one vector for a file, and its commits go by name. */
    public void takeDeltasManners() {
        delta = true;
    }

    /** As in Iceberg's first format, its snapshots have no sequence numbers. */
    public void stopCounting() {
        counts = false;
    }

    public boolean isDelta() {
        return delta;
    }

    /** Those that failed too. */
    public long looks() {
        return looks;
    }

    /** That process's looks reach the catalog only after this time. */
    public void blind(Scheduler process, Duration time) {
        blindUntilNanos.put(process, nanos.getAsLong() + time.toNanos());
    }

    /** That process's looks fail from now on. */
    public void refuse(Scheduler process) {
        refused.add(process);
    }

    boolean refuses(Scheduler process) {
        return refused.contains(process);
    }

    Duration blindFor(Scheduler process) {
        return Duration.ofNanos(
                blindUntilNanos.get(process) instanceof Long until ? Math.max(0, until - nanos.getAsLong()) : 0);
    }

    /** That process's next look is answered only after this time, with what the catalog had at first. */
    public void delayNextAnswer(Scheduler process, Duration time) {
        lateAnswers.put(process, time);
    }

    /** That process's next read of what a snapshot has changed hangs for this long. */
    public void stallNextRead(Scheduler process, Duration time) {
        stalls.put(process, time);
    }

    /** Nobody can read what that snapshot has changed, until the step that this returns. */
    public Runnable holdBack(long snapshotId) {
        heldBack.add(snapshotId);
        return () -> heldBack.remove(snapshotId);
    }

    boolean holdsBack(long snapshotId) {
        return heldBack.contains(snapshotId);
    }

    Optional<Duration> takeDelayOfAnswer(Scheduler process) {
        return Optional.ofNullable(lateAnswers.remove(process));
    }

    Optional<Duration> takeStall(Scheduler process) {
        return Optional.ofNullable(stalls.remove(process));
    }

    public void setAway(boolean isAway) {
        away = isAway;
    }

    /** A node's store, without what the source has deleted. The oracle still reads those objects. */
    public ObjectStore afterCleanup(ObjectStore store) {
        return new ForwardingStore(store) {
            @Override
            public byte[] get(String location) {
                return super.get(unlessDeleted(location));
            }

            @Override
            public void read(Slice slice, @Nullable String etag, byte[] target, int targetOffset) {
                unlessDeleted(slice.location());
                super.read(slice, etag, target, targetOffset);
            }

            @Override
            public Optional<ObjectInfo> stat(String location) {
                return deleted.contains(location) ? Optional.empty() : super.stat(location);
            }
        };
    }

    Schema schema() {
        return schema;
    }

    /** The store itself, since the source's own faults are of no interest. */
    ObjectStore objects() {
        return objects;
    }

    Version current() {
        return everCurrent.getLast();
    }

    /** The retained ancestors of the current snapshot, from that one back. */
    List<Version> ancestry() {
        return Stream.iterate(
                        retained.get(current().snapshot.id()),
                        Objects::nonNull,
                        version -> retained.get(version.snapshot.parentId()))
                .toList();
    }

    /** A new snapshot, or an older one for a rollback. */
    void makeCurrent(Version version) {
        everCommitted.put(version.snapshot.id(), version);
        retained.put(version.snapshot.id(), version);
        version.files().forEach(file -> commitByLocation.putIfAbsent(file.location(), version.sequence));
        placeByNanos.put(nanos.getAsLong(), everCurrent.size());
        everCurrent.add(version);
    }

    /** As if the later snapshots had never been. */
    void restore(Version backup) {
        everCurrent
                .subList(everCurrent.lastIndexOf(backup) + 1, everCurrent.size())
                .clear();
        placeByNanos.values().removeIf(place -> place >= everCurrent.size());
        neverShown.tailSet(everCurrent.size() - 1).clear();
        unlogged.retainAll(neverShown);
        retained.values().removeIf(version -> version.sequence > backup.sequence);
    }

    /** The newest snapshot takes the place of its parent. */
    void passOffAs(SourceSnapshot old) {
        Version made = everCurrent.removeLast();
        placeByNanos.pollLastEntry();
        retained.remove(made.snapshot.id());
        Version forged = new Version(
                new SourceSnapshot(
                        old.id(), old.parentId(), old.timeMillis(), old.operation(), made.snapshot.listing()),
                made.sequence,
                made.manifests,
                made.rows);
        everCommitted.put(old.id(), forged);
        retained.put(old.id(), forged);
        everCurrent.set(everCurrent.size() - 1, forged);
    }

    public void expireAllBut(int newest) {
        List<Version> kept = ancestry().stream().limit(newest).toList();
        delete(retained.values().stream().flatMap(Version::objects), kept);
        retained.values().retainAll(kept);
    }

    /** Delta's log goes on listing the versions whose files it has deleted. */
    void vacuumAllBut(int newest) {
        delete(
                everCommitted.values().stream().flatMap(Version::files).map(SourceFile::location),
                ancestry().stream().limit(newest).toList());
    }

    /** Delta forgets versions, and leaves their files. */
    void cleanLogOfAllBut(int newest) {
        List<Version> kept = ancestry().stream().limit(newest).toList();
        delete(retained.values().stream().map(version -> version.snapshot.listing()), kept);
        retained.values().retainAll(kept);
    }

    boolean hasFilesOf(Version version) {
        return version.files().map(SourceFile::location).noneMatch(deleted::contains);
    }

    /** The number of the one that added it. */
    long commitOf(SourceFile file) {
        return Objects.requireNonNull(commitByLocation.get(file.location()));
    }

    List<SourceFile> filesOf(long snapshotId) {
        return Objects.requireNonNull(everCommitted.get(snapshotId)).files().toList();
    }

    private void delete(Stream<String> locations, List<Version> kept) {
        Set<String> needed = kept.stream().flatMap(Version::objects).collect(Collectors.toSet());
        locations.filter(location -> !needed.contains(location)).forEach(deleted::add);
    }

    public SourceHead look() {
        looks++;
        if (away) {
            throw ErrorCode.UNAVAILABLE.error("The catalog is away");
        }
        // As in Iceberg, the log begins after the last snapshot that has expired.
        List<SourceHead.Logged> log = new ArrayList<>();
        for (int turn = 0; turn < everCurrent.size(); turn++) {
            long id = everCurrent.get(turn).snapshot.id();
            if (unlogged.contains(turn)) {
                continue;
            }
            if (retained.containsKey(id) || turn == everCurrent.size() - 1) {
                log.add(new SourceHead.Logged(id, turn));
            } else {
                log.clear();
            }
        }
        return new Head(schema, current().snapshot, Map.copyOf(retained), log, delta, counts);
    }

    private String unlessDeleted(String location) {
        if (deleted.contains(location)) {
            throw new MissingObjectException(location);
        }
        return location;
    }

    private record Head(
            Schema schema,
            SourceSnapshot current,
            Map<Long, Version> retained,
            List<Logged> log,
            boolean delta,
            boolean counts)
            implements SourceHead {
        /** Delta's commit lies beside its files, so it shows their store even when none is left. */
        @Override
        public Optional<String> witnessFor(String location) {
            return Optional.of(current.listing()).filter(_ -> delta);
        }

        @Override
        public String uuid() {
            return UUID;
        }

        @Override
        public boolean stillHas(SourceSnapshot followed) {
            return delta || has(followed.id());
        }

        @Override
        public Optional<List<SourceSnapshot>> after(SourceSnapshot followed) {
            return Optional.of(log.stream()
                            .filter(entry -> entry.snapshotId() > followed.id())
                            .flatMap(entry -> find(entry.snapshotId()).stream())
                            .toList())
                    .filter(_ -> delta);
        }

        @Override
        public long sequenceOf(SourceSnapshot snapshot) {
            return counts ? Math.max(0, snapshot.id() - ID_BEFORE_THE_FIRST) : 0;
        }

        @Override
        public String layout(boolean spelled) {
            return "";
        }

        @Override
        public Optional<SourceSnapshot> find(long snapshotId) {
            return Optional.ofNullable(retained.get(snapshotId)).map(Version::snapshot);
        }
    }
}
