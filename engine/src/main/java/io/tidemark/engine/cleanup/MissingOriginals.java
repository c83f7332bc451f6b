package io.tidemark.engine.cleanup;

import io.tidemark.core.CacheKey;
import io.tidemark.engine.Storage;
import io.tidemark.engine.cleanup.ReleasedFiles.Released;
import io.tidemark.store.OwnObject;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.Folders;
import io.tidemark.timeline.state.TableState;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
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
    private static final int FILES_LOOKED_FOR_AT_ONCE = 1024;

    private record ReachOf(OwnObject origin) implements CacheKey {}

    private record LossesIn(OwnObject origin) implements CacheKey {}

    /**
     * Where a list's unexplained files were. A list never changes, and no explanation is taken back.
     *
     * @param bounds the first and the last of the folders that are known, or none
     * @param aboveVeils the folders somewhere below which the others lay
     */
    private record Reach(List<String> bounds, Set<String> aboveVeils) {
        static Reach of(List<Released> files) {
            Map<Boolean, List<String>> folders = files.stream()
                    .collect(Collectors.partitioningBy(
                            Released::veiled,
                            Collectors.mapping(file -> Folders.of(file.location()), Collectors.toList())));
            List<String> known =
                    Objects.requireNonNull(folders.get(false)).stream().sorted().toList();
            return new Reach(
                    known.isEmpty() ? known : List.of(known.getFirst(), known.getLast()),
                    Set.copyOf(Objects.requireNonNull(folders.get(true))));
        }

        boolean meets(Folders folders) {
            return (!bounds.isEmpty() && folders.hasAnyFrom(bounds.getFirst(), bounds.getLast()))
                    || aboveVeils.stream().anyMatch(folders::hasAnyBelow);
        }

        long bytes() {
            return 256
                    + Stream.concat(bounds.stream(), aboveVeils.stream())
                            .mapToLong(folder -> 64 + folder.length())
                            .sum();
        }
    }

    private final Storage node;
    private final TableState table;
    private final ReleasedFiles released;
    private final Map<String, Map<String, String>> lakes = new HashMap<>();
    private List<String> lists = List.of();
    private long @Nullable [] losses;

    public MissingOriginals(Storage node, TableState table) {
        this.node = node;
        this.table = table;
        this.released = new ReleasedFiles(node, table.paths());
    }

    /** Records that files which {@link #in} gave are gone on purpose. It says nothing of any other, so a late copy does no harm. */
    public void accept(List<String> names) {
        released.addVersions(
                table,
                names.stream()
                        .map(name -> FileVersion.givenUp(ReleasedFiles.veil(name)))
                        .toList());
    }

    /**
     * Their paths, or what a purge has left of those, which may have been in a neighbouring folder too. The mark of an earlier
     * release's forgotten files stands for them.
     *
     * @param listed files that are known to be there
     */
    public Stream<String> in(Folders folders, Set<String> listed) {
        if (table.files().nextId() == 0) {
            return Stream.empty();
        }
        // After the state was read, since cleanup lists a file before the state forgets it.
        lists = released.lists();
        Stream<Released> stillInState = table.files()
                .matching(FileQuery.with(FileTrait.REMOVED)
                        .and(FileQuery.with(FileTrait.OUTSIDE_STORE))
                        .and(FileQuery.in(folders)))
                .map(file -> file.source().location())
                .filter(location -> !listed.contains(location) && !isExplained(location, losses()))
                .map(location -> new Released(location, 0, 0));
        Stream<String> absent = Stream.concat(
                        stillInState, forgotten(folders).filter(file -> !listed.contains(file.location())))
                .gather(Gatherers.windowFixed(FILES_LOOKED_FOR_AT_ONCE))
                .flatMap(this::absentAmong);
        return Stream.concat(
                absent, released.markOfForgottenFiles().filter(mark -> !isExplained(mark, losses())).stream());
    }

    public static String describe(String name) {
        if (name.endsWith(ReleasedFiles.INCOMPLETE)) {
            return "some that an earlier release has forgotten";
        }
        return new Released(name, 0, 0).veiled() ? "one below " + Folders.of(name) + " whose path is erased" : name;
    }

    private Stream<Released> forgotten(Folders folders) {
        return lists.stream()
                .filter(list -> !ReleasedFiles.hasOnlyVersions(list))
                .filter(list -> !(node.cache().ifPresent(new ReachOf(new OwnObject(list))) instanceof Reach reach)
                        || reach.meets(folders))
                .gather(Gatherers.windowFixed(PARALLEL_READS))
                .flatMap(some -> {
                    long[] known = losses();
                    return node
                            .scheduler()
                            .map(some, PARALLEL_READS, list -> unexplained(list, folders, known))
                            .stream();
                })
                .flatMap(List::stream);
    }

    private static boolean mayHaveBeenIn(Folders folders, Released file) {
        return file.veiled()
                ? folders.hasAnyBelow(Folders.of(file.location()))
                : folders.has(Folders.of(file.location()));
    }

    private List<Released> unexplained(String list, Folders folders, long[] known) {
        List<Released> files = released.filesIn(list);
        // The digests would take most of the time, so those of other folders' files are spared.
        List<Released> open = files.stream()
                .filter(file -> !(mayHaveBeenIn(folders, file) && isExplained(file.location(), known)))
                .toList();
        // A damaged list has no files, and may be restored.
        if (!files.isEmpty()) {
            Reach reach = Reach.of(open);
            node.cache().put(new ReachOf(new OwnObject(list)), reach, reach.bytes());
        }
        return open.stream().filter(file -> mayHaveBeenIn(folders, file)).toList();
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
