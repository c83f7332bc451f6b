package io.tidemark.cli;

import static io.tidemark.cli.StoppedCluster.copyOf;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.backup.CutRuns;
import io.tidemark.store.FolderStore;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.store.wrapper.RequestKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Cuts a run after each request that changes its place. A node starts on what is left, and another run goes on from it. */
@Tag("slow")
class CutBackupTest {
    @TempDir
    Path folder;

    private final ObjectStore place = new MemoryStore();

    private interface Change {
        void make(Site site) throws IOException;
    }

    private interface Reading {
        /** Checks what must hold in any state, and tells which this is. */
        Object of(Site restored, Path store) throws IOException;
    }

    @Test
    void aNameThatIsMadeAgainHasOneOfItsTables() throws IOException {
        Set<Object> seen = statesWhenCut(
                site -> make(site, 1),
                site -> {
                    site.shell.ok("table drop t --yes");
                    make(site, 2);
                    site.shell.ok("table drop t --yes");
                    make(site, 3);
                },
                (site, store) -> {
                    assertThat(site.client.tableNames()).containsExactly("t");
                    requireOnlyFilesOfListedTables(site, store);
                    return site.ids("scan t");
                });

        assertThat(seen).containsExactlyInAnyOrder(List.of(1L), List.of(3L));
    }

    @Test
    void aTableThatComesOrGoesLeavesNoFilesWithoutItsName() throws IOException {
        Set<Object> seen = statesWhenCut(
                site -> make(site, 1),
                site -> {
                    site.shell.ok("table drop t --yes");
                    site.shell.ok("table create u id:long --key id");
                    site.write("u", 2);
                },
                (site, store) -> {
                    requireOnlyFilesOfListedTables(site, store);
                    return site.client.tableNames().stream()
                            .flatMap(name -> site.ids("scan " + name).stream())
                            .toList();
                });

        assertThat(seen)
                .contains(List.of(1L), List.of(2L))
                .isSubsetOf(List.of(1L), List.of(2L), List.of(), List.of(1L, 2L));
    }

    @Test
    void aStateHasItsOwnListsOfReplacedFiles() throws IOException {
        Set<Object> seen = statesWhenCut(
                site -> {
                    site.put("files/a.parquet", 1, 3);
                    site.shell.ok("import t lake/files --key id");
                },
                site -> {
                    site.shell.ok("delete t --key 3");
                    site.shell.ok("compact t --purge");
                    site.shell.ok("clean t --purge --retain 0s");
                },
                (site, _) -> List.of(site.ids("scan t"), site.left("unerased t --imported")));

        assertThat(seen)
                .containsExactlyInAnyOrder(
                        List.of(List.of(1L, 2L, 3L), List.of()),
                        List.of(List.of(1L, 2L), List.of("released a.parquet")));
    }

    private static void make(Site site, long id) {
        site.shell.ok("table create t id:long --key id");
        site.write("t", id);
    }

    private static void requireOnlyFilesOfListedTables(Site site, Path store) {
        assertThat(Site.objects(store.resolve("tables"), ".parquet"))
                .map(file -> store.relativize(file).getName(1).toString())
                .isSubsetOf(site.client.tableNames().stream()
                        .map(name -> site.info(name).id())
                        .toList());
    }

    private Set<Object> statesWhenCut(Change first, Change second, Reading reading) throws IOException {
        change(first);
        backUp(place);
        change(second);
        List<ObjectStore> cuts = new ArrayList<>(List.of(copyOf(place, new MemoryStore())));
        backUp(keepingEachStep(cuts));

        Set<Object> seen = new HashSet<>();
        Set<Set<String>> tried = new HashSet<>();
        for (ObjectStore cut : cuts) {
            if (tried.add(decisiveAfterARestore(cut))) {
                Path store = Files.createDirectory(folder.resolve("restored-" + tried.size()));
                copyOf(cut, new FolderStore(store));
                try (Site site = new Site(folder, store)) {
                    seen.add(reading.of(site, store));
                }
            }
            backUp(cut);
            assertThat(namesIn(cut)).as("after the next run").isEqualTo(namesIn(place));
        }
        return seen;
    }

    /** Nodes are slow to start, and most cuts differ only in what a restore removes, or in notes. */
    private static Set<String> decisiveAfterARestore(ObjectStore cut) {
        ObjectStore store = copyOf(cut, new MemoryStore());
        try (SystemScheduler scheduler = new SystemScheduler()) {
            CutRuns.settleIn(store, scheduler);
        }
        return namesIn(store).keySet().stream()
                .filter(name -> name.matches("catalog/([^@]|@tables).*|.*(/checkpoints/|released/|\\.parquet).*"))
                .collect(Collectors.toSet());
    }

    private void change(Change change) throws IOException {
        try (Site site = Site.idle(folder)) {
            change.make(site);
        }
    }

    /** It splits a deletion, which a store may carry out in part. */
    private ObjectStore keepingEachStep(List<ObjectStore> cuts) {
        return new ForwardingStore(place) {
            @Override
            protected synchronized <T> T around(RequestKind kind, Supplier<T> request, ToLongFunction<T> bytes) {
                T result = request.get();
                if (!place.list("", Integer.MAX_VALUE).equals(cuts.getLast().list("", Integer.MAX_VALUE))) {
                    cuts.add(copyOf(place, new MemoryStore()));
                }
                return result;
            }

            @Override
            public void delete(List<String> locations) {
                locations.forEach(location -> super.delete(List.of(location)));
            }
        };
    }

    private void backUp(ObjectStore into) {
        new StoppedCluster(folder.resolve("store")).backUp(into);
    }

    /** Each run takes steps of its own. */
    private static Map<String, Long> namesIn(ObjectStore backup) {
        return backup.list("", Integer.MAX_VALUE).stream()
                .filter(object -> !object.location().contains("/steps/"))
                .collect(Collectors.toMap(ObjectInfo::location, ObjectInfo::size));
    }
}
