package io.tidemark.engine.cleanup;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.FeatureLevel;
import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.Storage;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.part.Part;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schemas;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.wrapper.CountingStore;
import io.tidemark.timeline.change.Committed;
import io.tidemark.timeline.change.StateMachine;
import io.tidemark.timeline.change.TableCreated;
import io.tidemark.timeline.state.Folders;
import io.tidemark.timeline.state.Ledger;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class MissingOriginalsTest {
    private static final String LAKE = "s3://lake/t/";
    private static final Folders ALL = Folders.withAllBelow(LAKE);

    private record Node(Scheduler scheduler, ObjectStore store, ReadCache cache) implements Storage {}

    @AutoClose
    private final SystemScheduler scheduler = new SystemScheduler();

    private final CountingStore store = new CountingStore(new MemoryStore());
    private final Node node = new Node(scheduler, store, new ReadCache(scheduler, 1 << 20));
    private final TableState table = tableWithAFile();
    private final ReleasedFiles released = new ReleasedFiles(node, table.paths());

    @Test
    void onlyTheAskedFoldersCountUntilAPathIsVeiled() {
        released.addFound(List.of(fileOf(1), fileOf(3), "s3://lake/other/day=2/a"));
        for (int warm = 0; warm < 2; warm++) {
            assertThat(missing(folderOf(2))).isEmpty();
            assertThat(missing(folderOf(3))).containsExactly(fileOf(3));
            assertThat(missing(ALL)).containsExactly(fileOf(1), fileOf(3));
        }

        released.lists().forEach(released::veilAbsent);

        assertThat(missing(folderOf(2))).hasSize(2).noneMatch(name -> name.contains("day="));
        assertThat(missing(Folders.withAllBelow("s3://lake/third/"))).isEmpty();
    }

    @Test
    void theOwnersWordIsForItsOwnFilesAndOutlastsTheirVeiling() {
        released.addFound(List.of(fileOf(1), fileOf(2)));
        store.put(fileOf(2), new byte[1]);
        List<String> accepted = missing(ALL);
        store.delete(List.of(fileOf(2)));

        new MissingOriginals(node, table).accept(accepted);

        assertThat(missing(ALL)).containsExactly(fileOf(2));
        released.lists().forEach(released::veilAbsent);
        assertThat(missing(ALL)).containsExactly(ReleasedFiles.veil(fileOf(2)));
    }

    @Test
    void filesThatAnEarlierReleaseForgotMayHaveBeenAnywhere() {
        released.markIncomplete();
        assertThat(missing(folderOf(1)))
                .map(MissingOriginals::describe)
                .containsExactly("some that an earlier release has forgotten");

        new MissingOriginals(node, table).accept(missing(ALL));

        assertThat(missing(ALL)).isEmpty();
    }

    @Test
    void aServerReadsNoListAgainThatIsOfOtherFoldersOrExplained() {
        IntStream.range(0, 50).forEach(day -> released.addFound(List.of(fileOf(day))));
        released.lists().stream().limit(20).forEach(released::veilAbsent);
        new MissingOriginals(node, table)
                .accept(missing(ALL).stream()
                        .filter(name -> !name.contains("="))
                        .toList());
        assertThat(missing(folderOf(99))).isEmpty();
        long before = requests();

        assertThat(missing(folderOf(100))).isEmpty();

        assertThat(requests() - before)
                .as("one listing, and a look for the mark")
                .isEqualTo(2);
    }

    private long requests() {
        return store.counts().values().stream()
                .mapToLong(CountingStore.Count::requests)
                .sum();
    }

    private List<String> missing(Folders folders) {
        return new MissingOriginals(node, table).in(folders, Set.of()).toList();
    }

    private static String fileOf(int day) {
        return LAKE + "day=" + day + "/a.parquet";
    }

    private static Folders folderOf(int day) {
        return Folders.holding(List.of(fileOf(day)));
    }

    private static TableState tableWithAFile() {
        TableHeader header = new TableHeader(
                        "id",
                        "t",
                        Schemas.create(List.of(new ColumnDefinition("n", "int", false)), List.of()),
                        Retention.DEFAULT,
                        false)
                .atLevel(FeatureLevel.NEWEST);
        ParquetSource file = new ParquetSource(LAKE + "live.parquet", 99, "etag", 9, 0, 9, Binding.BY_FIELD_ID);
        return StateMachine.apply(
                StateMachine.apply(TableState.UNBORN, new TableCreated(header), 0),
                new Committed(
                        new Ledger.Claim("r", List.of(), List.of(file.location())),
                        List.of(new Part(file, null, Map.of())),
                        false),
                0);
    }
}
