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
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.wrapper.CountingStore;
import io.tidemark.timeline.change.Committed;
import io.tidemark.timeline.change.StateMachine;
import io.tidemark.timeline.change.TableAltered;
import io.tidemark.timeline.change.TableCreated;
import io.tidemark.timeline.state.HeaderNote;
import io.tidemark.timeline.state.Ledger;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MissingOriginalsTest {
    private static final String LAKE = "s3://lake/t/";

    private record Node(Scheduler scheduler, ObjectStore store, ReadCache cache) implements Storage {}

    @AutoClose
    private final SystemScheduler scheduler = new SystemScheduler();

    private final CountingStore store = new CountingStore(new MemoryStore());
    private final Node node = new Node(scheduler, store, new ReadCache(scheduler, 1 << 20));
    private final TableState table = tableWithAFile();
    private final ReleasedFiles released = new ReleasedFiles(node, table.paths());

    @Test
    void everyFolderCountsAlsoOnceAPathIsVeiled() {
        released.addFound(List.of(fileOf(1), fileOf(3), "s3://lake/other/day=2/a"));
        for (int warm = 0; warm < 2; warm++) {
            assertThat(missing()).containsExactly(fileOf(1), fileOf(3), "s3://lake/other/day=2/a");
        }

        released.lists().forEach(released::veilAbsent);

        assertThat(missing()).hasSize(3).noneMatch(name -> name.contains("day="));
    }

    @Test
    void onlyThoseOfItsOwnFolderOrOfNoAllowedPlaceAreOfferedForAcceptance() {
        ImportPolicy policy = new ImportPolicy(List.of(URI.create("s3://lake/")), List.of());
        released.addFound(List.of(fileOf(1), fileOf(2), "s3://lake/other/day=1/a", "s3://former/a"));

        assertThat(new MissingOriginals(node, table).allAt(LAKE + "day=1", policy))
                .containsExactly(fileOf(1), "s3://former/a");
        assertThat(new MissingOriginals(node, table).allAt(LAKE, policy))
                .containsExactly(fileOf(1), fileOf(2), "s3://former/a");
    }

    @ParameterizedTest
    @ValueSource(strings = {"damaged", "gone", "gone with its witness"})
    void aLostListStandsForItsFilesUntilTheOwnerAcceptsThat(String loss) {
        store.put(LAKE + "live.parquet", new byte[1]);
        int number = released.add(table, table.files().all().toList(), table);
        TableState later = StateMachine.apply(table, TableAltered.noting(HeaderNote.RELEASED_LISTS, number), 0);
        assertThat(new MissingOriginals(node, later).all(Set.of())).isEmpty();

        String list = released.lists().getFirst();
        store.delete(
                loss.endsWith("witness") ? List.of(list, released.witnesses().getFirst()) : List.of(list));
        if (loss.equals("damaged")) {
            store.put(list, new byte[40]);
        }

        MissingOriginals originals = new MissingOriginals(node, later);
        List<String> missing = originals.all(Set.of()).toList();
        assertThat(missing)
                .isNotEmpty()
                .allMatch(name -> originals.describe(name).endsWith("is lost or damaged"));
        originals.accept(missing);
        assertThat(new MissingOriginals(node, later).all(Set.of())).isEmpty();
    }

    @Test
    void theOwnersWordIsForItsOwnFilesAndOutlastsTheirVeiling() {
        released.addFound(List.of(fileOf(1), fileOf(2)));
        store.put(fileOf(2), new byte[1]);
        List<String> accepted = missing();
        store.delete(List.of(fileOf(2)));

        new MissingOriginals(node, table).accept(accepted);

        assertThat(missing()).containsExactly(fileOf(2));
        released.lists().forEach(released::veilAbsent);
        assertThat(missing()).containsExactly(ReleasedFiles.veil(fileOf(2)));
    }

    @Test
    void filesThatAnEarlierReleaseForgotMayHaveBeenAnywhere() {
        released.markIncomplete();
        assertThat(missing())
                .map(new MissingOriginals(node, table)::describe)
                .containsExactly("some that an earlier release has forgotten");

        new MissingOriginals(node, table).accept(missing());

        assertThat(missing()).isEmpty();
    }

    @Test
    void aServerReadsNoListAgainThatIsExplained() {
        IntStream.range(0, 50).forEach(day -> released.addFound(List.of(fileOf(day))));
        released.lists().stream().limit(20).forEach(released::veilAbsent);
        new MissingOriginals(node, table).accept(missing());
        assertThat(missing()).isEmpty();
        long before = requests();

        assertThat(missing()).isEmpty();

        assertThat(requests() - before)
                .as("the listings of the lists and of their witnesses")
                .isEqualTo(2);
    }

    private long requests() {
        return store.counts().values().stream()
                .mapToLong(CountingStore.Count::requests)
                .sum();
    }

    private List<String> missing() {
        return new MissingOriginals(node, table).all(Set.of()).toList();
    }

    private static String fileOf(int day) {
        return LAKE + "day=" + day + "/a.parquet";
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
