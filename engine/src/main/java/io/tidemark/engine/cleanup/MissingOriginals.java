package io.tidemark.engine.cleanup;

import io.tidemark.core.CacheKey;
import io.tidemark.engine.Storage;
import io.tidemark.engine.cleanup.ReleasedFiles.Released;
import io.tidemark.engine.cleanup.ReleasedFiles.Stored;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.Locations;
import io.tidemark.store.OwnObject;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.Folders;
import io.tidemark.timeline.state.TableState;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the imported files that a table no longer reads, and that are gone with no word from their owner. An overwrite or a rename looks
 * just like an erasure. The owner's word is kept among the {@link ReleasedFiles}, as a loss under the file's veiled name, so it keeps no
 * value of the path and outlasts the veiling. One thread uses it, for one request.
 */
public final class MissingOriginals {
    private static final int PARALLEL_READS = 32;

    /** So many that a folder is listed, where a look at each file would take long. */
    private static final int FILES_LOOKED_FOR_AT_ONCE = 32_768;

    /** Has the number of a list whose files are all explained. A list never changes, and no explanation is taken back. */
    private record Explained(OwnObject origin) implements CacheKey {}

    private record LossesIn(OwnObject origin) implements CacheKey {}

    private final Storage node;
    private final TableState table;
    private final ReleasedFiles released;
    private final Map<String, Map<String, String>> lakes = new HashMap<>();
    private final Set<Integer> numbers = ConcurrentHashMap.newKeySet();
    private final Set<String> damaged = ConcurrentHashMap.newKeySet();
    private List<String> lists = List.of();
    private long @Nullable [] losses;

    public MissingOriginals(Storage node, TableState table) {
        this.node = node;
        this.table = table;
        this.released = new ReleasedFiles(node, table.paths());
    }

    /** Records that files which {@link #all} gave are gone on purpose. It says nothing of any other, so a late copy does no harm. */
    public void accept(List<String> names) {
        released.addVersions(
                table,
                names.stream()
                        .map(name -> FileVersion.givenUp(ReleasedFiles.veil(name)))
                        .toList());
    }

    /**
     * Their paths, or what a purge has left of those. A file can move to any folder, so all count. Where it is unknown which files the
     * table took, as after the loss of a list, the object that shows this stands for them.
     *
     * @param listed files that are known to be there
     */
    public Stream<String> all(Set<String> listed) {
        if (table.files().nextId() == 0) {
            return Stream.empty();
        }
        // After the state was read, since cleanup lists a file before the state forgets it. A witness follows its list.
        List<String> witnesses = released.witnesses();
        lists = released.lists();
        Stream<Released> stillInState = table.files()
                .matching(FileQuery.with(FileTrait.REMOVED).and(FileQuery.with(FileTrait.OUTSIDE_STORE)))
                .map(file -> file.source().location())
                .filter(location -> !listed.contains(location) && !isExplained(location, losses()))
                .map(location -> new Released(location, 0, 0));
        Stream<String> absent = Stream.concat(
                        stillInState, forgotten().filter(file -> !listed.contains(file.location())))
                .gather(Gatherers.windowFixed(FILES_LOOKED_FOR_AT_ONCE))
                .flatMap(this::absentAmong);
        // The lists must have been read by then.
        Stream<String> unknown =
                Stream.of(witnesses).flatMap(this::signsOfLoss).filter(mark -> !isExplained(mark, losses()));
        return Stream.concat(absent, unknown);
    }

    private Stream<String> signsOfLoss(List<String> witnesses) {
        return Stream.of(
                        released.withNoList(witnesses, lists),
                        damaged.stream(),
                        released.missingWaiver(table, numbers).stream())
                .flatMap(marks -> marks);
    }

    /**
     * Those of {@link #all} that must have lain in a place, which is a folder or a file beside them. An owner who speaks for one
     * folder says nothing of another, unless that can no longer be named. A veiled file may have been in any partition.
     */
    public Stream<String> allAt(String place, ImportPolicy policy) {
        boolean isFile = !place.endsWith("/") && node.store().stat(place).isPresent();
        Folders folders = isFile ? Folders.holding(List.of(place)) : Folders.withAllBelow(Locations.asFolder(place));
        return all(Set.of())
                .filter(name -> isSignOfLoss(name)
                        || !policy.allows(name)
                        || (folders.has(Folders.of(name)) && !(isFile && new Released(name, 0, 0).veiled())));
    }

    private boolean isSignOfLoss(String name) {
        return name.startsWith(table.paths().released()) || name.startsWith(ReleasedFiles.witnessFolder(table.paths()));
    }

    public String describe(String name) {
        if (name.endsWith(ReleasedFiles.INCOMPLETE)) {
            return "some that an earlier release has forgotten";
        }
        if (isSignOfLoss(name)) {
            return "perhaps some whose list in " + table.paths().released() + " is lost or damaged";
        }
        return new Released(name, 0, 0).veiled() ? "one below " + Folders.of(name) + " whose path is erased" : name;
    }

    private Stream<Released> forgotten() {
        return lists.stream()
                .filter(list -> !ReleasedFiles.hasOnlyVersions(list))
                .gather(Gatherers.windowFixed(PARALLEL_READS))
                .flatMap(some -> {
                    long[] known = losses();
                    return node.scheduler().map(some, PARALLEL_READS, list -> unexplained(list, known)).stream();
                })
                .flatMap(List::stream);
    }

    private List<Released> unexplained(String list, long[] known) {
        Explained key = new Explained(new OwnObject(list));
        if (node.cache().ifPresent(key) instanceof Integer number) {
            numbers.add(number);
            return List.of();
        }
        List<Stored> found = released.storedOrItsSuccessor(list).toList();
        if (found.contains(Stored.DAMAGED)) {
            damaged.add(list);
            return List.of();
        }
        found.forEach(stored -> numbers.add(stored.number()));
        List<Released> open = found.stream()
                .flatMap(stored -> stored.files().stream())
                .filter(file -> !isExplained(file.location(), known))
                .toList();
        if (open.isEmpty() && found.size() == 1) {
            node.cache().put(key, found.getFirst().number(), 256);
        }
        return open;
    }

    private Stream<String> absentAmong(List<Released> files) {
        Set<String> present = released.present(files.stream().filter(file -> !file.veiled()));
        return files.stream()
                .filter(file -> file.veiled()
                        ? released.unveil(file, lakes)
                                .filter(back -> !back.location().endsWith("/"))
                                .isEmpty()
                        : !present.contains(file.location()))
                .map(Released::location);
    }

    /** Release 0.5.0 noted a file that was given up only under its plain name. */
    private static boolean isExplained(String name, long[] known) {
        return known.length > 0
                && Stream.of(ReleasedFiles.veil(name), name)
                        .anyMatch(path -> Arrays.binarySearch(known, FileVersion.pathOf(path)) >= 0);
    }

    private long[] losses() {
        if (losses == null) {
            losses = node
                    .scheduler()
                    .map(lists.stream().filter(ReleasedFiles::hasOnlyVersions).toList(), PARALLEL_READS, this::lossesIn)
                    .stream()
                    .flatMapToLong(Arrays::stream)
                    .sorted()
                    .toArray();
        }
        return losses;
    }

    private long[] lossesIn(String list) {
        return node.cache()
                .get(
                        new LossesIn(new OwnObject(list)),
                        () -> released.versionsIn(list)
                                .filter(FileVersion::marksALoss)
                                .mapToLong(FileVersion::path)
                                .sorted()
                                .toArray(),
                        paths -> 256 + 8L * paths.length);
    }
}
