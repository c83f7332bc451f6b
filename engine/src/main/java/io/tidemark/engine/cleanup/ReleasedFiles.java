package io.tidemark.engine.cleanup;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Storage;
import io.tidemark.engine.columns.PathColumns;
import io.tidemark.format.parquet.identity.FileIdentity;
import io.tidemark.format.part.TablePaths;
import io.tidemark.store.ObjectInfo;
import io.tidemark.timeline.change.Cleaned;
import io.tidemark.timeline.log.Smile;
import io.tidemark.timeline.log.Witness;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Event;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.HeaderNote;
import io.tidemark.timeline.state.TableState;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the files outside the store that compaction has replaced. They are their owner's to delete, and hold
 * erased rows until then. There is no end to them, so they are kept beside the table's state and not in it.
 *
 * <pre>released/FIRST-ID = envelope("TMRF", 1, smile({"files": [{"location", "deadRows", "wholeAt"?}], "versions"?, "number"?}))
 * witness/@released/TABLE/FIRST-ID   empty; such a list was written
 * </pre>
 *
 * A veiled location is the folder above a path's values, and a digest of the whole path.
 */
public record ReleasedFiles(Storage node, TablePaths paths) {
    private static final Envelope FORMAT = new Envelope("TMRF", 1);
    /** A path from its first folder that is named for a value. */
    private static final Pattern FIRST_VALUE = Pattern.compile("/[^/]*(=|%3[Dd])[^/]*/.*", Pattern.DOTALL);

    private static final String WAIVED = "waived-";
    private static final Pattern WAIVER = Pattern.compile(WAIVED + "([0-9]{1,9})(?:-([0-9]{1,9}))?");
    /** Begins the name of a list whose files had left the table long before it was written. */
    private static final String FOUND = "found";

    /** A witness that never had a list. */
    static final String INCOMPLETE = "incomplete-";

    private static final String ONLY_VERSIONS = "-versions";
    private static final String VEIL = "/tidemark-veiled-";

    /**
     * @param deadRows when it was replaced. Others may have died since.
     * @param wholeAt an instant by which none of its rows had been erased, or 0
     */
    record Released(String location, int deadRows, long wholeAt) {
        Released at(String other) {
            return new Released(other, deadRows, wholeAt);
        }

        boolean veiled() {
            return location.contains(VEIL);
        }

        boolean mayHoldErasedRows(TableState state) {
            return wholeAt == 0 || hasDeletedAfter(wholeAt, state);
        }
    }

    /**
     * @param versions of all the files that left, whether or not they hold erased rows
     * @param number as in {@link Cleaned}
     */
    record Stored(List<Released> files, @Nullable List<FileVersion> versions, int number) {
        static final Stored DAMAGED = new Stored(List.of(), null, 0);
    }

    /** Call it before the record that makes the state forget them. Returns the list's number, for that record. */
    int add(TableState state, List<DataFile> expiring, TableState latest) {
        if (expiring.stream().noneMatch(file -> file.source().outsideStore())) {
            return 0;
        }
        boolean listsAll = state.following() == null;
        long lastDeletion = state.history().values().stream()
                .filter(event -> event.kind() == Event.Kind.DELETE && event.files() > 0)
                .mapToLong(Event::instant)
                .max()
                .orElse(0);
        List<Released> files = expiring.stream()
                .filter(file -> file.source().outsideStore() && (listsAll || mayHoldErasedRows(state, file)))
                .map(file -> new Released(
                        file.source().location(),
                        file.deadRows(),
                        lastDeletion > file.removedAt() || mayHoldErasedRows(state, file) ? 0 : file.removedAt()))
                .toList();
        List<FileVersion> versions = expiring.stream()
                .filter(file -> file.source().outsideStore() && listsAll && !mayHaveBeenGivenUp(state, file))
                .map(file -> FileVersion.of(file.source()))
                .toList();
        int number = listsAll && !files.isEmpty() ? lastNumberIn(latest) + 1 : 0;
        if (!files.isEmpty() || !versions.isEmpty()) {
            String name = String.format(
                    Locale.ROOT,
                    "%016d-%s",
                    expiring.getFirst().id(),
                    node.scheduler().uniqueName());
            node.store()
                    .putIfAbsent(
                            paths.released() + name,
                            FORMAT.seal(Smile.write(new Stored(files, versions.isEmpty() ? null : versions, number))));
            node.store().putIfAbsent(witnessOf(paths.released() + name), new byte[0]);
        }
        return number;
    }

    /** An import would take its version for proof that the table has its rows. A repair expires what it takes out at once. */
    private static boolean mayHaveBeenGivenUp(TableState state, DataFile file) {
        return !state.retains(file.id())
                && !(state.history().get(file.removedAt()) instanceof Event removal
                        && removal.kind() != Event.Kind.REPAIR);
    }

    private static int lastNumberIn(TableState state) {
        return HeaderNote.RELEASED_LISTS.in(state.header()).orElse(0);
    }

    /** If lists are gone with their witnesses, the object that an operator creates to do without the first run of them. */
    Optional<String> missingWaiver(TableState state) {
        return missingWaiver(
                state,
                lists().stream()
                        .flatMap(this::storedOrItsSuccessor)
                        .map(Stored::number)
                        .toList());
    }

    /** @param numbers of the lists that are there */
    Optional<String> missingWaiver(TableState state, Collection<Integer> numbers) {
        BitSet missing = new BitSet();
        missing.set(1, lastNumberIn(state) + 1);
        numbers.forEach(missing::clear);
        if (!missing.isEmpty()) {
            node.store().list(witnessFolder(paths), Integer.MAX_VALUE).stream()
                    .map(object -> WAIVER.matcher(
                            object.location().substring(witnessFolder(paths).length())))
                    .filter(Matcher::matches)
                    .forEach(waiver -> {
                        int first = Integer.parseInt(waiver.group(1));
                        int last = waiver.group(2) == null ? first : Integer.parseInt(waiver.group(2));
                        missing.clear(first, Math.max(first, last + 1));
                    });
        }
        if (missing.isEmpty()) {
            return Optional.empty();
        }
        int first = missing.nextSetBit(0);
        int last = missing.nextClearBit(first) - 1;
        return Optional.of(witnessFolder(paths) + WAIVED + first + (last > first ? "-" + last : ""));
    }

    private static boolean hasDeletedAfter(long instant, TableState state) {
        return HeaderNote.LAST_DELETION.in(state.header()).orElse(0L) > instant;
    }

    /** For taken files of which the state knows nothing, such as those with no rows. */
    public void addVersions(TableState state, List<FileVersion> versions) {
        if (!versions.isEmpty()) {
            String list = paths.released() + node.scheduler().uniqueName() + ONLY_VERSIONS;
            node.store().putIfAbsent(list, FORMAT.seal(Smile.write(new Stored(List.of(), versions, 0))));
        }
    }

    /** For files that had left the table with no entry. Nothing shows that they are whole. */
    public void addFound(List<String> locations) {
        if (!locations.isEmpty()) {
            String list = paths.released() + FOUND + node.scheduler().uniqueName() + "-files";
            List<Released> files = locations.stream()
                    .map(location -> new Released(location, 0, 0))
                    .toList();
            node.store().putIfAbsent(list, FORMAT.seal(Smile.write(new Stored(files, null, 0))));
            node.store().putIfAbsent(witnessOf(list), new byte[0]);
        }
    }

    /** Says that others have left too, until an operator deletes the mark. */
    public void markIncomplete() {
        node.store().putIfAbsent(witnessFolder(paths) + INCOMPLETE, new byte[0]);
    }

    static boolean hasOnlyVersions(String list) {
        return list.endsWith(ONLY_VERSIONS);
    }

    public static String witnessFolder(TablePaths paths) {
        return Witness.folderOf("@released/" + paths.tableId());
    }

    /** Releases up to 0.3.0 wrote none. */
    void addMissingWitnesses() {
        List<String> lists = lists();
        Set<String> present = lists.isEmpty() ? Set.of() : Set.copyOf(witnesses());
        lists.stream()
                .map(this::witnessOf)
                .filter(witness -> !present.contains(witness))
                .forEach(witness -> node.store().putIfAbsent(witness, new byte[0]));
    }

    /** Holds for a list that is gone, if its copies are the way back. */
    Predicate<String> awaited(TableState state) {
        // Most callers never ask about a list, and looking takes a listing of each store.
        AtomicReference<@Nullable Predicate<String>> known = new AtomicReference<>();
        return list -> {
            if (!list.startsWith(paths.released())) {
                return false;
            }
            Predicate<String> awaited = Objects.requireNonNullElseGet(
                    known.get(),
                    () -> awaited(
                            state,
                            Stream.concat(lists().stream(), witnesses().stream())
                                    .toList()));
            known.set(awaited);
            return awaited.test(list);
        };
    }

    /**
     * A list goes only for its successor, or once an operator has given it up. Otherwise the store has lost it.
     *
     * @param present the lists and witnesses that the store had at one look
     */
    public Predicate<String> awaited(TableState state, Collection<String> present) {
        Set<String> all = Set.copyOf(present);
        Set<String> succeeded = all.stream()
                .filter(location -> location.startsWith(paths.released()))
                .map(this::witnessOf)
                .collect(Collectors.toSet());
        return list -> !state.header().dropped()
                && list.startsWith(paths.released())
                && !succeeded.contains(witnessOf(list))
                && (hasOnlyVersions(list)
                        || all.contains(witnessOf(list))
                        || missingWaiver(state).isPresent());
    }

    /** The lists that are damaged, and the witnesses of those that are gone. */
    Stream<String> lost() {
        List<String> witnesses = witnesses();
        List<String> lists = lists();
        return Stream.concat(withNoList(witnesses, lists), lists.stream().filter(this::isDamaged));
    }

    Stream<String> withNoList(List<String> witnesses, List<String> lists) {
        Set<String> accounted = lists.stream().map(this::witnessOf).collect(Collectors.toSet());
        return witnesses.stream().filter(witness -> !accounted.contains(witness));
    }

    List<String> witnesses() {
        return node.store().list(witnessFolder(paths), Integer.MAX_VALUE).stream()
                .map(ObjectInfo::location)
                .filter(location -> !location.startsWith(witnessFolder(paths) + WAIVED))
                .toList();
    }

    /** A list shares it with its successors. */
    private String witnessOf(String list) {
        return witnessFolder(paths)
                + list.substring(
                        paths.released().length(),
                        list.indexOf('-', paths.released().length()) + 1);
    }

    private boolean isDamaged(String list) {
        try {
            decode(list);
            return false;
        } catch (DamagedObjectException damage) {
            return !(damage instanceof MissingObjectException);
        }
    }

    static boolean mayHoldErasedRows(TableState state, DataFile replaced) {
        // Once the event has expired, nothing shows that it was no deletion.
        Event removal = state.history().get(replaced.removedAt());
        return state.schema().keyed()
                || replaced.deadRows() > 0
                || hasDeletedAfter(replaced.removedAt(), state)
                || removal == null
                || removal.kind() == Event.Kind.DELETE;
    }

    /** Those that still exist and may hold erased rows, oldest first. It reads one list at a time, and may give a file twice. */
    Stream<Released> remaining(TableState state) {
        Map<String, Map<String, String>> lakes = new HashMap<>();
        return lists().stream().flatMap(this::readOrItsSuccessor).flatMap(all -> {
            List<Released> files =
                    all.stream().filter(file -> file.mayHoldErasedRows(state)).toList();
            Set<String> present = present(files.stream().filter(file -> !file.veiled()));
            return files.stream()
                    .flatMap(file -> file.veiled()
                            ? unveil(file, lakes).stream()
                            : Stream.of(file).filter(_ -> present.contains(file.location())));
        });
    }

    /** What the locations of all begin with that may hold erased rows. It asks for no file. */
    Optional<String> commonStart(TableState state) {
        return lists().stream()
                .flatMap(this::readOrItsSuccessor)
                .flatMap(List::stream)
                .filter(file -> !file.veiled() && file.mayHoldErasedRows(state))
                .map(Released::location)
                .reduce((one, other) -> one.equals(other)
                        ? one
                        : one.substring(0, Arrays.mismatch(one.toCharArray(), other.toCharArray())))
                // Half of a character cannot be sent.
                .map(start -> start.replaceFirst("[\\uD800-\\uDBFF]\\z", ""));
    }

    /** Those whose paths have been veiled are among them only if they exist again. */
    public Stream<String> locations() {
        Map<String, Map<String, String>> lakes = new HashMap<>();
        return lists().stream()
                .flatMap(this::readOrItsSuccessor)
                .flatMap(List::stream)
                .flatMap(file -> file.veiled() ? unveil(file, lakes).stream() : Stream.of(file))
                .map(Released::location);
    }

    List<String> lists() {
        return node.store().list(paths.released(), Integer.MAX_VALUE).stream()
                .map(ObjectInfo::location)
                .toList();
    }

    boolean mayHaveHadPathValues(TableState state) {
        return hasPathValues(state) || !node.store().list(paths.released(), 1).isEmpty();
    }

    /** A path has values also where its file has those columns too, as in every partitioned Iceberg table. */
    static boolean hasPathValues(TableState state) {
        return !PathColumns.of(state.header().properties()).isEmpty()
                || state.files()
                        .matching(FileQuery.with(FileTrait.WITH_SIGN_IN_PATH)
                                .and(FileQuery.with(FileTrait.OUTSIDE_STORE)))
                        .anyMatch(file -> hasValues(file.source().location()));
    }

    /** Whether a list is all that is left of the values in some path. */
    boolean outlastsAPath(String list) {
        return read(list)
                .map(Stored::files)
                .filter(files -> !veilingAbsent(files).equals(files))
                .isPresent();
    }

    /**
     * Replaces the values in the paths of deleted files by a digest. The files are not forgotten, since an unmounted folder
     * looks like a deleted one.
     */
    void veilAbsent(String list) {
        read(list).ifPresent(stored -> {
            List<Released> files = stored.files();
            List<Released> veiled = veilingAbsent(files);
            if (!veiled.equals(files)) {
                String successor = firstIdOf(list) + node.scheduler().uniqueName();
                node.store()
                        .putIfAbsent(
                                successor,
                                FORMAT.seal(Smile.write(new Stored(veiled, stored.versions(), stored.number()))));
                if (read(successor).map(Stored::files).equals(Optional.of(veiled))) {
                    node.store().delete(List.of(list));
                }
            }
        });
    }

    private List<Released> veilingAbsent(List<Released> files) {
        Set<String> present = present(files.stream().filter(ReleasedFiles::hasValues));
        return files.stream()
                .map(file ->
                        hasValues(file) && !present.contains(file.location()) ? file.at(veil(file.location())) : file)
                .toList();
    }

    private static boolean hasValues(Released file) {
        return hasValues(file.location());
    }

    static boolean hasValues(String path) {
        return FIRST_VALUE.matcher(path).find();
    }

    static String veil(String location) {
        return location.contains(VEIL)
                ? location
                : FIRST_VALUE.matcher(location).replaceFirst("")
                        + VEIL
                        + UUID.nameUUIDFromBytes(location.getBytes(StandardCharsets.UTF_8));
    }

    /** @param lakes for each folder that has been listed, its files by their veiled names */
    Optional<Released> unveil(Released file, Map<String, Map<String, String>> lakes) {
        String folder = file.location().substring(0, file.location().lastIndexOf('/') + 1);
        Map<String, String> lake = lakes.computeIfAbsent(folder, this::filesByVeil);
        return Optional.ofNullable(lake.getOrDefault(file.location(), lake.get(folder)))
                .map(file::at);
    }

    /** A folder that cannot be listed stands for its files. */
    private Map<String, String> filesByVeil(String folder) {
        try {
            return node.store().list(folder, Integer.MAX_VALUE).stream()
                    .map(ObjectInfo::location)
                    .collect(Collectors.toMap(ReleasedFiles::veil, location -> location));
        } catch (TidemarkException refused) {
            return Map.of(folder, folder);
        }
    }

    Set<String> present(Stream<Released> files) {
        Set<String> present = ConcurrentHashMap.newKeySet();
        present.addAll(new FileIdentity(node.store(), node.scheduler(), node.cache())
                .find(files.map(Released::location).toList(), denial -> present.add(denial.location()))
                .keySet());
        return present;
    }

    /** For those of some files that are listed, a time by the store's clock at which they had left the table. */
    public Map<String, Instant> timesOfRelease(Set<String> locations) {
        Map<String, String> wanted = new HashMap<>();
        locations.forEach(location -> Stream.of(location, veil(location)).forEach(name -> wanted.put(name, location)));
        Map<String, Instant> times = new HashMap<>();
        for (String list : lists()) {
            List<String> found = readOrItsSuccessor(list)
                    .flatMap(List::stream)
                    .flatMap(file -> Stream.ofNullable(wanted.get(file.location())))
                    .toList();
            if (!found.isEmpty()
                    && !list.startsWith(paths.released() + FOUND)
                    && firstWritten(list).orElse(null) instanceof Instant time) {
                found.forEach(location -> times.merge(location, time, BinaryOperator.maxBy(Instant::compareTo)));
            }
        }
        return times;
    }

    /** A purge writes a list anew, and leaves its witness alone. */
    private Optional<Instant> firstWritten(String list) {
        return Stream.of(list, witnessOf(list))
                .flatMap(object -> node.store().modifiedAt(object).stream())
                .min(Instant::compareTo);
    }

    public Stream<FileVersion> versions() {
        return lists().stream().flatMap(this::versionsIn);
    }

    Stream<FileVersion> versionsIn(String list) {
        return storedOrItsSuccessor(list)
                .flatMap(stored -> Stream.ofNullable(stored.versions()))
                .flatMap(List::stream);
    }

    private Stream<List<Released>> readOrItsSuccessor(String list) {
        return storedOrItsSuccessor(list).map(Stored::files);
    }

    Stream<Stored> storedOrItsSuccessor(String list) {
        return read(list)
                .map(Stream::of)
                .orElseGet(() -> lists().stream()
                        .filter(other -> other.startsWith(firstIdOf(list)) && !other.equals(list))
                        .flatMap(this::storedOrItsSuccessor));
    }

    /** A damaged list has no files, so that it stops nothing else. {@link #lost} tells of it. */
    private Optional<Stored> read(String list) {
        try {
            return Optional.of(decode(list));
        } catch (MissingObjectException replaced) {
            return Optional.empty();
        } catch (DamagedObjectException damage) {
            return Optional.of(Stored.DAMAGED);
        }
    }

    private Stored decode(String list) {
        ByteBuffer body = FORMAT.open(node.store().get(list), list);
        byte[] bytes = new byte[body.remaining()];
        body.get(bytes);
        return Smile.read(bytes, Stored.class);
    }

    private String firstIdOf(String list) {
        return list.substring(0, list.indexOf('-', paths.released().length()) + 1);
    }
}
