package io.tidemark.timeline.state;

import io.tidemark.core.ErrorCode;
import io.tidemark.format.part.TablePaths;
import io.tidemark.format.part.TableSpec;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * A table as of one instant, with everything needed to read the retained instants before it. Immutable: the next
 * state shares nearly all of its structure.
 *
 * @param horizon the oldest instant that can be read
 * @param indexes by id
 * @param pins by id
 * @param history the retained events that users can see, by instant
 * @param snapshots by instant, from the one that is in force at the horizon
 * @param following null unless the table mirrors an Iceberg table
 */
public record TableState(
        TableHeader header,
        long instant,
        long horizon,
        Leader leader,
        FileSet files,
        Tail tail,
        TreePMap<Long, Index> indexes,
        TreePMap<Long, Pin> pins,
        Ledger ledger,
        TreePMap<Long, Event> history,
        TreePMap<Long, Snapshot> snapshots,
        @Nullable Following following) {

    private static final long HEAP_PER_LISTED_FILE = 1350;

    /** The state before a log's first record. */
    public static final TableState UNBORN = new TableState(
            new TableHeader("", "", new Schema(List.of(), List.of()), Retention.DEFAULT, false),
            0,
            1,
            new Leader("", 0),
            FileSet.EMPTY,
            Tail.EMPTY,
            TreePMap.empty(),
            TreePMap.empty(),
            Ledger.EMPTY,
            TreePMap.empty(),
            TreePMap.empty(),
            null);

    public String id() {
        return header.id();
    }

    public String name() {
        return header.name();
    }

    public Schema schema() {
        return header.schema();
    }

    /** The columns by which a row's doubted deletes are decided. A followed table's tail may also have others. */
    public List<Column> deleteKey() {
        if (tail.log().sourceKey() instanceof List<Column> doubted) {
            return doubted;
        }
        TreePMap<Long, SourceKey> keys = tail.ofSource().keys();
        return keys.isEmpty()
                ? schema().keyColumns()
                : keys.firstEntry().getValue().columns();
    }

    public TablePaths paths() {
        return new TablePaths(id());
    }

    /** What writers need: the schema, and the indexes to write entries for. */
    public TableSpec spec() {
        return new TableSpec(
                id(),
                instant,
                schema(),
                indexes.values().stream()
                        .filter(Index::maintained)
                        .map(Index::spec)
                        .toList());
    }

    /** Null once the file has expired. */
    public @Nullable DataFile file(long id) {
        DataFile file = files.find(id);
        return file == null ? null : tail.current(file);
    }

    /** None of them may have expired. */
    public List<DataFile> filesOf(List<Long> ids) {
        return ids.stream().map(id -> Objects.requireNonNull(file(id))).toList();
    }

    /** In id order. See {@link #listable}. */
    public Stream<DataFile> filesAt(long at) {
        return listable(filesAt(at, FileQuery.ANY));
    }

    public Stream<DataFile> filesAt(long at, FileTrait trait) {
        return filesAt(at, FileQuery.with(trait));
    }

    public Stream<DataFile> filesAt(long at, FileQuery query) {
        return files.matching(query).filter(file -> file.visibleAt(at)).map(tail::current);
    }

    /** The files of every retained instant, in id order. See {@link #listable}. */
    public Stream<DataFile> retainedFiles() {
        return listable(retainedFiles(FileQuery.ANY));
    }

    /**
     * Callers may keep all that they take, so this throws {@code too_large} once they have taken many files of a table that
     * would not fit the heap unpacked. One that keeps none passes {@link FileQuery#ANY} instead.
     */
    private Stream<DataFile> listable(Stream<DataFile> all) {
        if (canList(files.stored().files())) {
            return all;
        }
        int[] taken = {0};
        return all.map(file -> {
            if (++taken[0] > mostListed() / 100) {
                requireListable(files.stored().files());
            }
            return file;
        });
    }

    /** Throws {@code too_large} as soon as there are more than would fit the heap. */
    public <T> List<T> listed(Stream<T> someFiles) {
        List<T> list = new ArrayList<>();
        someFiles.forEach(file -> {
            requireListable(list.size() + 1L);
            list.add(file);
        });
        return list;
    }

    /** All of {@link #retainedFiles}, in lists that fit the heap. */
    public Stream<List<DataFile>> retainedFilesInSteps() {
        return inSteps(retainedFiles(FileQuery.ANY));
    }

    /** Files, or their ids, in lists that fit the heap unpacked. */
    public <T> Stream<List<T>> inSteps(Stream<T> some) {
        return some.gather(Gatherers.windowFixed(filesPerStep()));
    }

    /** So many files can be unpacked beside all other work. */
    public int filesPerStep() {
        return Math.clamp(mostListed() / 32, 1, files.stored().files() + 1);
    }

    /** Whether so many files would fit this process's heap unpacked. */
    public boolean canList(long count) {
        return files.paged() == null || count <= mostListed();
    }

    public void requireListable(long count) {
        if (!canList(count)) {
            throw ErrorCode.TOO_LARGE.error("This needs a list of " + count + " files of table '" + name()
                    + "', and this server's heap can list " + mostListed()
                    + ". Give it more memory, or narrow the request through an index.");
        }
    }

    private static long mostListed() {
        return Runtime.getRuntime().maxMemory() / HEAP_PER_LISTED_FILE;
    }

    public Stream<DataFile> retainedFiles(long fromId, long toId) {
        return retained(files.between(fromId, toId));
    }

    public Stream<DataFile> retainedFiles(long fromId, long toId, FileQuery query) {
        return retained(files.between(fromId, toId, query));
    }

    public Stream<DataFile> retainedFiles(FileTrait trait) {
        return retained(files.with(trait));
    }

    public Stream<DataFile> retainedFiles(FileQuery query) {
        return retained(files.matching(query));
    }

    /** Each life of the file at a location that a retained instant has. */
    public Stream<DataFile> retainedLives(String location) {
        return retained(files.locatedAt(location));
    }

    private Stream<DataFile> retained(Stream<DataFile> found) {
        return found.filter(file -> file.removedAt() > horizon).map(tail::current);
    }

    public boolean retains(long fileId) {
        return files.removedAt(fileId) > horizon;
    }

    /** Null unless the file is in the latest instant of a followed table. */
    public @Nullable Provenance provenanceOf(long fileId) {
        if (following == null || files.removedAt(fileId) != DataFile.NOT_REMOVED) {
            return null;
        }
        return following.provenances().get(fileId) instanceof Provenance loose ? loose : files.packedProvenance(fileId);
    }

    /** As {@link #provenanceOf}, and also for a removed file that the tail may still reach. */
    public @Nullable Provenance provenanceForTail(long fileId) {
        return tail.ofSource().departed().get(fileId) instanceof SourceTail.Departed gone
                ? gone.provenance()
                : provenanceOf(fileId);
    }

    public TableState with(FileSet otherFiles, TreePMap<Long, Index> otherIndexes) {
        return new TableState(
                header,
                instant,
                horizon,
                leader,
                otherFiles,
                tail,
                otherIndexes,
                pins,
                ledger,
                history,
                snapshots,
                following);
    }

    public TableState with(Tail otherTail) {
        return new TableState(
                header, instant, horizon, leader, files, otherTail, indexes, pins, ledger, history, snapshots,
                following);
    }

    /** The same, with the note that the log lacks its last snapshot. */
    public TableState withLastSnapshotUnrecorded() {
        return withChanged(List.of(snapshots.lastEntry().getValue().asUnrecorded()));
    }

    TableState withChanged(List<Snapshot> changed) {
        TreePMap<Long, Snapshot> all = snapshots;
        for (Snapshot snapshot : changed) {
            all = all.plus(snapshot.instant(), snapshot);
        }
        return new TableState(
                header, instant, horizon, leader, files, tail, indexes, pins, ledger, history, all, following);
    }

    /** The log has all that this state says of the instants up to here. */
    public long recordedThrough() {
        long through = instant;
        for (Map.Entry<Long, Snapshot> last = snapshots.floorEntry(instant);
                last != null && last.getValue().unrecorded();
                last = snapshots.lowerEntry(last.getKey())) {
            through = last.getKey() - 1;
        }
        return through;
    }

    /** Whether work that is written under this pin can still be committed. */
    public boolean pinned(long pin) {
        Index index = indexes.get(pin);
        return pins.containsKey(pin)
                || (index != null && index.building())
                || indexes.values().stream()
                        .anyMatch(any -> any.coverage().merges().containsKey(pin));
    }

    /** All that remains of a dropped table once its objects are deleted. */
    public TableState emptied() {
        return new TableState(
                header,
                instant,
                horizon,
                leader,
                FileSet.EMPTY,
                Tail.EMPTY,
                indexes,
                pins,
                Ledger.EMPTY,
                TreePMap.empty(),
                TreePMap.empty(),
                null);
    }

    public Optional<Index> findIndex(String name) {
        return indexes.values().stream()
                .filter(index -> index.name().equals(name))
                .findFirst();
    }

    public Index index(String name) {
        return findIndex(name)
                .orElseThrow(() ->
                        ErrorCode.NOT_FOUND.error("Table '" + name() + "' has no index '" + name + "'. Its indexes are "
                                + indexes.values().stream().map(Index::name).toList()));
    }

    public Index index(long id) {
        Index index = indexes.get(id);
        if (index == null) {
            throw ErrorCode.NOT_FOUND.error("The index planned at instant " + id + " has been dropped");
        }
        return index;
    }

    public void checkReadable(long named) {
        long at = SnapshotInstants.resolve(this, named);
        if ((at > instant && !SnapshotInstants.isUnusedName(this, at)) || at < 0) {
            throw ErrorCode.INVALID.error(
                    "Invalid instant " + at + ": the latest of table '" + name() + "' is " + instant);
        }
        if (at < horizon) {
            throw ErrorCode.EXPIRED.error(
                    "Instant " + at + " has expired: the oldest of table '" + name() + "' is " + horizon);
        }
        if (SnapshotInstants.isUnusedName(this, at)) {
            throw ErrorCode.EXPIRED.error("Instant " + at + " has expired, or was never given out: table '" + name()
                    + "' reserved it for a snapshot of its source, but recorded none at that instant");
        }
        if (Following.hasLost(this, at)) {
            throw ErrorCode.EXPIRED.error("Instant " + at + " has expired: the source of table '" + name()
                    + "' no longer has all of that snapshot as it was followed");
        }
        if (Following.isInDoubt(this, at)) {
            throw ErrorCode.UNAVAILABLE.error("Table '" + name()
                    + "' is comparing its earlier snapshots with its source, and has yet to reach that of instant " + at
                    + ". Try again shortly. The latest snapshot can be read meanwhile.");
        }
        if (Following.lacksDeletes(this)) {
            throw ErrorCode.UNAVAILABLE.error("Table '" + name() + "' is still taking in its source's deletes");
        }
        Map.Entry<Long, Event> next = history.higherEntry(at);
        if (next != null
                && next.getValue().kind() == Event.Kind.RESTORE
                && next.getValue().backupInstant() < at) {
            throw ErrorCode.EXPIRED.error("Instant " + at + " was lost or skipped: table '" + name()
                    + "' had stopped at or was restored from a backup to instant "
                    + next.getValue().backupInstant() + ", and went on from " + next.getKey());
        }
    }

    /** The instant of the last event at or before a time. */
    public OptionalLong instantAt(long timeMillis) {
        return lastEvent(event -> event.timeMillis() <= timeMillis).stream()
                .mapToLong(Event::instant)
                .findFirst();
    }

    /** The last event that its own sequencer stamped at or before a time, so one clock far ahead cannot hold up cleanup. */
    public Optional<Stamp> lastStampedBy(long timeMillis) {
        return lastEvent(event -> stampOf(event).timeMillis() <= timeMillis).map(TableState::stampOf);
    }

    private static Stamp stampOf(Event event) {
        return new Stamp(event.instant(), event.timeMillis() - event.behindMillis());
    }

    private Optional<Event> lastEvent(Predicate<Event> wanted) {
        for (Event event : history.descendingMap().values()) {
            if (wanted.test(event)) {
                return Optional.of(event);
            }
        }
        return Optional.empty();
    }
}
