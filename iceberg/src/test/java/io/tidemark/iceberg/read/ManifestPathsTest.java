package io.tidemark.iceberg.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schemas;
import io.tidemark.store.MemoryStore;
import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.change.FollowingBegun;
import io.tidemark.timeline.change.SnapshotsFollowed;
import io.tidemark.timeline.change.StateMachine;
import io.tidemark.timeline.change.TableCreated;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Provenance;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.SourceName;
import io.tidemark.timeline.state.SourceSnapshot;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.inmemory.InMemoryCatalog;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The source has forty commits of one file each, in four days. */
class ManifestPathsTest {
    private static final int FILES = 40;
    private static final Schema SCHEMA = new Schema(Types.NestedField.optional(1, "day", Types.IntegerType.get()));

    private final SystemScheduler scheduler = new SystemScheduler();
    private final NodeContext node = new NodeContext(
            scheduler,
            new MemoryStore(),
            new ReadCache(scheduler, 1 << 20),
            (_, message, _) -> message,
            new SimpleMeterRegistry(),
            Settings.DEFAULT);
    private final InMemoryCatalog catalog = new InMemoryCatalog();
    private final List<SnapshotsFollowed.Added> followed = new ArrayList<>();
    private final Set<String> read = ConcurrentHashMap.newKeySet();
    private Table source;

    @BeforeEach
    void writeTheSource() {
        catalog.initialize("lake", Map.of());
        catalog.createNamespace(Namespace.of("db"));
        source = catalog.createTable(
                TableIdentifier.of("db", "t"),
                SCHEMA,
                PartitionSpec.builderFor(SCHEMA).identity("day").build());
        IntStream.range(0, FILES).forEach(this::append);
    }

    @AfterEach
    void stop() throws IOException {
        catalog.close();
        scheduler.close();
    }

    @Test
    void aFirstPlanReadsOnlyTheManifestOfItsFilesCommit() {
        assertThat(listing(7).orElseThrow())
                .extracting(ManifestFile::sequenceNumber)
                .containsExactly(8L);
        assertThat(read).hasSize(1);
    }

    @Test
    void afterARewriteOfTheManifestsItGoesByPartition() {
        source.rewriteManifests()
                .clusterBy(file -> file.partition().get(0, Integer.class))
                .commit();

        assertThat(listing(21).orElseThrow()).hasSize(1);
        assertThat(read).hasSize(1);
    }

    @Test
    void aFileThatIsListedTwiceIsFoundTwiceThoughOneEntryIsKnown() {
        listing(7);
        append(7);

        assertThat(listing(7).orElseThrow()).hasSize(2);
    }

    @Test
    void aFileIsFoundWhereNoRangeSuggestsIt() {
        followed.set(7, new SnapshotsFollowed.Added(followed.get(7).source(), new Provenance(99, "5")));

        assertThat(listing(7).orElseThrow())
                .extracting(ManifestFile::sequenceNumber)
                .containsExactly(8L);
    }

    @Test
    void aFileThatTheSnapshotLacksNarrowsNothing() {
        source.newDelete().deleteFile(pathOf(7)).commit();

        assertThat(listing(7)).isEmpty();
    }

    private void append(int file) {
        source.newFastAppend()
                .appendFile(DataFiles.builder(source.spec())
                        .withPath(pathOf(file))
                        .withPartitionPath("day=" + file % 4)
                        .withFileSizeInBytes(9)
                        .withRecordCount(1)
                        .build())
                .commit();
        followed.add(new SnapshotsFollowed.Added(
                new ParquetSource(pathOf(file), 9, "etag", 1, 0, 1, Binding.BY_FIELD_ID),
                new Provenance(source.currentSnapshot().sequenceNumber(), "0/1:" + file % 4)));
    }

    private static String pathOf(int file) {
        return "s3://lake/" + file + ".parquet";
    }

    private Optional<Set<ManifestFile>> listing(int file) {
        TableState state = TableState.UNBORN;
        for (Change change : List.of(
                new TableCreated(new TableHeader(
                        "id",
                        "t",
                        Schemas.create(List.of(new ColumnDefinition("day", "int", false)), List.of()),
                        Retention.DEFAULT,
                        false)),
                new FollowingBegun(new SourceName("lake", "db.t"), "uuid"),
                new SnapshotsFollowed(
                        List.of(new SnapshotsFollowed.Step(SourceSnapshot.none(0), 0, followed, List.of())), null))) {
            state = StateMachine.apply(state, change, 0);
        }
        InMemoryFileIO counting = new InMemoryFileIO() {
            @Override
            public InputFile newInputFile(ManifestFile manifest) {
                read.add(manifest.path());
                return super.newInputFile(manifest);
            }
        };
        List<DataFile> sought = state.files().locatedAt(pathOf(file)).toList();
        return new ManifestPaths(
                        node, state, ((HasTableOperations) source).operations().current(), counting)
                .listing(source.currentSnapshot(), sought);
    }
}
