package io.tidemark.interop;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.core.SystemScheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.cluster.server.Caller;
import io.tidemark.engine.cluster.server.Membership;
import io.tidemark.engine.cluster.server.NewFollowers;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.cluster.worker.Worker;
import io.tidemark.engine.command.Command;
import io.tidemark.engine.command.CreateIndex;
import io.tidemark.engine.follow.Follower;
import io.tidemark.engine.lookup.Answer;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.engine.source.Difference;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.engine.source.SourceReader;
import io.tidemark.engine.source.Sources;
import io.tidemark.engine.verify.Verification;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.iceberg.follow.IcebergSources;
import io.tidemark.iceberg.metadata.IcebergSchemas;
import io.tidemark.interop.source.RestCatalogServer;
import io.tidemark.interop.source.SourceFiles;
import io.tidemark.store.FolderStore;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.change.SourceCompared;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.SourceName;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestWriter;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a source's writers say of their files decides nothing, and a table that differs from its source is found and mended. */
@Tag("slow")
class SourceClaimsTest {
    private static final Schema SCHEMA =
            new Schema(optional(1, "id", Types.IntegerType.get()), optional(2, "region", Types.StringType.get()));
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    /** Each makes the follower's reader go wrong, as one that believed a writer would. */
    enum Fault {
        MISSING_FILE("The table lacks"),
        EXTRA_FILE("The source lacks"),
        WRONG_ROWS("another file"),
        MISSING_DELETES("other rows"),
        MISSING_EQUALITY_DELETES("other rows"),
        EXTRA_DELETES("other rows");

        final String problem;

        Fault(String problem) {
            this.problem = problem;
        }
    }

    @TempDir
    static Path folder;

    private static RestCatalogServer catalog;
    private static RESTCatalog lake;
    private static SystemScheduler scheduler;
    private static int tables;

    private final String name = "t" + ++tables;
    private final SimpleMeterRegistry metrics = new SimpleMeterRegistry();

    private volatile long heapBytes = 1L << 30;
    private volatile Predicate<SourceFile> unseen = _ -> false;
    private volatile boolean blindToRemovals;
    private volatile boolean miscounts;
    private IcebergSources sources;
    private NodeContext node;
    private Server server;
    private Worker worker;
    private Table source;
    private SourceFiles files;

    @BeforeAll
    static void startCatalog() throws IOException {
        catalog = new RestCatalogServer(
                folder.resolve("catalog"),
                Files.createDirectories(folder.resolve("lake")).toString());
        lake = StockClients.connect("lake", catalog.uri(), Map.of());
        scheduler = new SystemScheduler();
    }

    @AfterAll
    static void stopCatalog() throws IOException {
        lake.close();
        catalog.close();
        scheduler.close();
    }

    @BeforeEach
    void start() {
        ObjectStore store = new FolderStore(folder.resolve(name));
        ImportPolicy policy = new ImportPolicy(List.of(folder.resolve("lake").toUri()), List.of());
        sources = new IcebergSources(
                Map.of("lake", Map.of("type", "rest", "uri", catalog.uri())), store, policy, scheduler);
        node = new NodeContext(
                        scheduler,
                        store,
                        new ReadCache(scheduler, 16 << 20),
                        (_, message, _) -> server.handle(message),
                        metrics,
                        Settings.DEFAULT)
                .following(new Faulty());
        server = new Server(node, "server", policy, new Membership() {

            @Override
            public long smallestServerHeapBytes() {
                return heapBytes;
            }
        });
        worker = new Worker(node, "worker", 2);
        server.start();
        worker.start();
    }

    @AfterEach
    void stop() {
        worker.close();
        server.close();
        sources.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 7})
    void aManifestsEntriesCountAndNotItsList(int claimed) throws IOException {
        create(2);
        append(1);
        follow();
        appendListedAs(claimed, data(2), data(3), data(4));
        assertThat(ids()).containsExactly(1, 2, 3, 4);
        assertThat(verify().exact()).isTrue();
        assertThat(metrics.counter(Follower.FULL_COMPARISONS).count()).isEqualTo(1);

        server.dropTable(server.table(name), false, Caller.PRESENT);
        follow();
        assertThat(ids()).containsExactly(1, 2, 3, 4);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 600})
    void aFilesFooterCountsAndNotItsEntry(int claimed) {
        create(2);
        append(1);
        follow();
        DataFile file = DataFiles.builder(source.spec())
                .copy(data(2, 3, 4, 5, 6, 7))
                .withRecordCount(claimed)
                .withFileSizeInBytes(claimed + 1)
                .build();
        source.newAppend().appendFile(file).commit();
        source.newRowDelta()
                .addDeletes(listedAs(claimed, files.positionDeletes(Map.of(file, List.of(0, 1)))))
                .addDeletes(listedAs(
                        claimed,
                        files.equalityDeletes(file, List.of("id"), List.of(new Object[] {4}, new Object[] {5}))))
                .commit();
        assertThat(ids()).containsExactly(1, 6, 7);
        assertThat(verify().exact()).isTrue();
    }

    @Test
    void emptyKeyMetadataIsNoEncryption() {
        create(2);
        source.newAppend()
                .appendFile(DataFiles.builder(source.spec())
                        .copy(data(1))
                        .withEncryptionKeyMetadata(ByteBuffer.allocate(0))
                        .build())
                .commit();
        follow();
        assertThat(ids()).containsExactly(1);
    }

    @Test
    void aVectorCountsAndNotItsEntry() {
        create(3);
        DataFile file = append(1, 2, 3);
        DeleteFile vector = files.deletionVector(file, List.of(0, 2));
        source.newRowDelta()
                .addDeletes(FileMetadata.deleteFileBuilder(source.spec())
                        .copy(vector)
                        .withRecordCount(0)
                        .build())
                .commit();
        follow();
        assertThat(ids()).containsExactly(2);
    }

    @Test
    void aFileOfNoRowsComesAndGoes() {
        create(2);
        DataFile empty = emptyLike(append(1));
        source.newAppend().appendFile(empty).commit();
        follow();
        source.newAppend().appendFile(empty).commit();
        source.newRowDelta()
                .addDeletes(files.equalityDeletes(empty, List.of("id"), List.<Object[]>of(new Object[] {9})))
                .commit();
        assertThat(ids()).containsExactly(1);
        await().atMost(PATIENCE)
                .until(() -> server.index(name, "id").coverage().debt().isEmpty());
        assertThat(verify().exact()).isTrue();
        source.newDelete().deleteFile(empty).commit();
        assertThat(verify().exact()).isTrue();
    }

    @Test
    void aMergeOfLargeManifestsIsFollowedByItsChanges() {
        create(2);
        source.updateProperties()
                .set(TableProperties.MANIFEST_MIN_MERGE_COUNT, "2")
                .commit();
        DataFile one = data(1);
        AppendFiles many = source.newAppend();
        IntStream.range(0, 300)
                .mapToObj(region -> inRegion("r" + region, one))
                .forEach(file -> many.appendFile(linked(file)));
        many.appendFile(one).commit();
        follow();
        source.newOverwrite().deleteFile(one).addFile(data(2)).commit();
        append(3);
        assertThat(ids()).hasSize(302).endsWith(1, 2, 3);
        assertThat(verify().exact()).isTrue();
        assertThat(metrics.counter(Follower.FULL_COMPARISONS).count()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void aDeleteTakesOnlyTheSpellingThatItNames(int version) {
        create(version);
        DataFile file = data(1, 2, 3);
        String path = file.location().replaceFirst("^file:/*", "/");
        DataFile one = DataFiles.builder(source.spec())
                .copy(file)
                .withPath("file://" + path)
                .build();
        DataFile other = DataFiles.builder(source.spec())
                .copy(file)
                .withPath("file:" + path)
                .build();
        DataFile third = append(4, 5);
        source.newAppend().appendFile(one).appendFile(other).commit();
        follow();
        for (DataFile target : List.of(other, third)) {
            source.newRowDelta()
                    .addDeletes(
                            version == 2
                                    ? files.positionDeletes(Map.of(target, List.of(1)))
                                    : files.deletionVector(target, List.of(1)))
                    .commit();
        }
        assertThat(ids()).containsExactly(1, 1, 2, 3, 3, 4);
        source.newDelete().deleteFile(one).commit();
        assertThat(ids()).containsExactly(1, 3, 4);
        assertThat(verify().exact()).isTrue();
        assertThat(server.table(name).files().nextId()).isEqualTo(3);
    }

    @ParameterizedTest
    @EnumSource
    void aVerificationFindsWhatTheFollowerGotWrongAndTheTableIsMended(Fault fault) {
        create(2);
        DataFile first = append(1, 2);
        DeleteFile deletes = files.positionDeletes(Map.of(append(3, 4), List.of(0)));
        source.newRowDelta().addDeletes(deletes).commit();
        follow();
        List<Integer> right = commitUnder(fault, first, deletes);
        server.source(name).catchUp();
        long wrong = server.table(name).instant();
        miscounts = false;

        Verification found = verify();
        assertThat(found.exact()).isFalse();
        assertThat(found.missing() + found.extra()).isPositive();
        assertThat(found.problems().getFirst()).contains(fault.problem);

        awaitExpiry(wrong);
        assertThat(ids()).isEqualTo(right);
        assertThat(verify().exact()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void anEarlierSnapshotThatDiffersHasAllOthersCompared(int verified) {
        create(2);
        append(1);
        follow();
        awaitComparisons();
        long sound = caughtUp();
        DataFile missed = commitUnseen(data(2));
        List<Long> wrong = new ArrayList<>(List.of(caughtUp()));
        for (int id : List.of(3, 4)) {
            append(id);
            wrong.add(caughtUp());
        }
        source.newDelete().deleteFile(missed).commit();
        assertThat(ids()).containsExactly(1, 3, 4);

        assertThat(server.reader(name).verify("id", wrong.get(verified)).exact())
                .isFalse();
        awaitExpiry(wrong.get(verified));
        wrong.forEach(instant -> assertThatThrownBy(() -> idsAt(instant)).isInstanceOf(TidemarkException.class));
        awaitComparisons();
        wrong.forEach(this::awaitExpiry);
        assertThat(idsAt(sound)).containsExactly(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSnapshotInDoubtThatCannotBeReadExpiresAlone(boolean missing) throws IOException {
        create(2);
        append(1);
        follow();
        awaitComparisons();
        long sound = caughtUp();
        append(2);
        long unreadable = caughtUp();
        Path list = Path.of(source.currentSnapshot().manifestListLocation().replaceFirst("^file:/*", "/"));
        commitUnseen(data(3));
        caughtUp();
        if (missing) {
            Files.delete(list);
        } else {
            Files.write(list, Arrays.copyOf(Files.readAllBytes(list), 100));
        }

        assertThat(verify().exact()).isFalse();
        awaitExpiry(unreadable);
        awaitComparisons();
        assertThat(idsAt(sound)).containsExactly(1);
        assertThat(ids()).containsExactly(1, 2, 3);
    }

    @Test
    void anUpgradeMendsATableThatLacksRows() {
        create(2);
        append(1);
        follow();
        commitUnseen(data(2));
        assertThat(ids()).containsExactly(1);
        upgrade();
        assertThat(ids()).containsExactly(1, 2);
    }

    @Test
    void anUpgradeExpiresAWrongSnapshotAndKeepsThoseAfterIt() {
        create(2);
        append(1);
        follow();
        DataFile missed = commitUnseen(data(2));
        long wrong = source.currentSnapshot().snapshotId();
        source.newDelete().deleteFile(missed).commit();
        long right = source.currentSnapshot().snapshotId();
        append(3);
        assertThat(ids()).containsExactly(1, 3);
        upgrade();
        assertThatThrownBy(() -> server.source(name).history().instantOf(wrong)).hasMessageContaining("expired");
        assertThat(idsAt(server.source(name).history().instantOf(right))).containsExactly(1);
    }

    @Test
    void moreFilesThanTheHeapTakesAreRefusedBeforeAnyIsOpened() throws IOException {
        heapBytes = 4 << 20;
        create(2);
        DataFile file = append(1);
        follow();
        appendListedAs(
                1,
                IntStream.range(0, 5_000)
                        .mapToObj(i -> DataFiles.builder(source.spec())
                                .copy(file)
                                .withPath(file.location() + i)
                                .build())
                        .toArray(DataFile[]::new));
        assertThatThrownBy(() -> new NewFollowers(node, server)
                        .create("other", new SourceName("lake", "db." + name), Retention.DEFAULT, Caller.PRESENT))
                .hasMessageContaining("more memory")
                .isInstanceOfSatisfying(
                        TidemarkException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.TOO_LARGE));
        assertThatThrownBy(() -> server.table("other")).hasMessageContaining("other");
    }

    @Test
    void anUpgradeKeepsTheHistoryOfATableThatOnlyLacksAnEmptyFile() {
        create(2);
        DataFile first = append(1);
        follow();
        long horizon = server.table(name).horizon();
        commitUnseen(emptyLike(first));
        assertThat(ids()).containsExactly(1);
        upgrade();
        assertThat(server.table(name).horizon()).isEqualTo(horizon);
        assertThat(verify().exact()).isTrue();
    }

    private DataFile emptyLike(DataFile file) {
        ParquetSource written = StockClients.write(source, IcebergSchemas.columnsOf(SCHEMA), List.of());
        return DataFiles.builder(source.spec())
                .copy(file)
                .withPath(written.location())
                .withRecordCount(0)
                .build();
    }

    private List<Integer> commitUnder(Fault fault, DataFile first, DeleteFile deletes) {
        blindToRemovals = true;
        return switch (fault) {
            case MISSING_FILE -> {
                commitUnseen(data(5));
                yield List.of(1, 2, 4, 5);
            }
            case EXTRA_FILE -> {
                source.newDelete().deleteFile(first).commit();
                yield List.of(4);
            }
            case WRONG_ROWS -> {
                miscounts = true;
                append(5, 6);
                yield List.of(1, 2, 4, 5, 6);
            }
            case MISSING_DELETES, MISSING_EQUALITY_DELETES -> {
                unseen = file -> !file.holdsRows();
                source.newRowDelta()
                        .addDeletes(
                                fault == Fault.MISSING_DELETES
                                        ? files.positionDeletes(Map.of(first, List.of(0)))
                                        : files.equalityDeletes(
                                                first, List.of("id"), List.<Object[]>of(new Object[] {1})))
                        .commit();
                yield List.of(2, 4);
            }
            case EXTRA_DELETES -> {
                source.newRewrite().deleteFile(deletes).commit();
                yield List.of(1, 2, 3, 4);
            }
        };
    }

    private DataFile commitUnseen(DataFile missed) {
        String fileName = missed.location().substring(missed.location().lastIndexOf('/'));
        unseen = file -> file.location().endsWith(fileName);
        source.newAppend().appendFile(missed).commit();
        return missed;
    }

    private long caughtUp() {
        server.source(name).catchUp();
        return server.table(name).instant();
    }

    private void awaitExpiry(long instant) {
        await().atMost(PATIENCE)
                .untilAsserted(() -> assertThatThrownBy(() -> idsAt(instant))
                        .hasFieldOrPropertyWithValue("code", ErrorCode.EXPIRED));
    }

    private void awaitComparisons() {
        await().atMost(PATIENCE)
                .until(() -> server.table(name).following(), now -> now.comparedAt() > 0 && now.doubtedThrough() == 0);
    }

    /** Leaves the table as release 0.4.0 does, which recorded no comparison. */
    private void upgrade() {
        server.execute(name, (Command)
                leader -> leader.term().record(new SourceCompared(0)).instant());
        await().atMost(PATIENCE).until(() -> server.table(name).following().comparedAt() > 0);
    }

    private void create(int version) {
        source = lake.createTable(
                TableIdentifier.of("db", name),
                SCHEMA,
                PartitionSpec.builderFor(SCHEMA).identity("region").build(),
                Map.of("format-version", String.valueOf(version)));
        files = new SourceFiles(source);
    }

    private void follow() {
        new NewFollowers(node, server)
                .create(name, new SourceName("lake", "db." + name), Retention.DEFAULT, Caller.PRESENT);
        server.execute(name, new CreateIndex(new IndexPlanned("id", "id", List.of("id"), null, 0)));
        await().atMost(PATIENCE).until(() -> server.index(name, "id").ready());
    }

    private DataFile data(int... ids) {
        return files.data(
                IntStream.of(ids).mapToObj(id -> new Object[] {id, "north"}).toList());
    }

    private DataFile append(int... ids) {
        DataFile file = data(ids);
        source.newAppend().appendFile(file).commit();
        return file;
    }

    private DataFile inRegion(String region, DataFile file) {
        return DataFiles.builder(source.spec())
                .copy(file)
                .withPartitionPath("region=" + region)
                .build();
    }

    private DataFile linked(DataFile file) {
        try {
            Path path = Path.of(file.location().replaceFirst("^file:/*", "/"));
            Path link = Files.createLink(path.resolveSibling(scheduler.uniqueName()), path);
            return DataFiles.builder(source.spec())
                    .copy(file)
                    .withPath(link.toString())
                    .build();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private DeleteFile listedAs(int rows, DeleteFile file) {
        FileMetadata.Builder entry = FileMetadata.deleteFileBuilder(source.spec())
                .copy(file)
                .withRecordCount(rows)
                .withFileSizeInBytes(rows + 1);
        return (file.equalityFieldIds() == null ? entry : entry.ofEqualityDeletes(1)).build();
    }

    private void appendListedAs(int count, DataFile... added) throws IOException {
        source.newFastAppend()
                .appendManifest(manifestListedAs(source, count, added))
                .commit();
    }

    /** One manifest, of which the list will say that it adds this many files. */
    static ManifestFile manifestListedAs(Table source, int count, DataFile... added) throws IOException {
        ManifestWriter<DataFile> writer = ManifestFiles.write(
                2, source.spec(), source.io().newOutputFile(source.location() + "/metadata/claimed.avro"), null);
        try (writer) {
            List.of(added).forEach(writer::add);
        }
        return altered(
                ManifestFile.class,
                writer.toManifestFile(),
                (method, result) -> method.equals("addedFilesCount") ? count : result);
    }

    private Verification verify() {
        server.source(name).catchUp();
        return server.reader(name).verify("id", null);
    }

    private List<Integer> ids() {
        server.source(name).catchUp();
        return idsAt(server.table(name).instant());
    }

    private List<Integer> idsAt(long instant) {
        List<Integer> ids = new ArrayList<>();
        try (Answer answer =
                server.reader(name).scan(ReadOptions.LATEST.withAt(instant).withColumns(List.of("id")))) {
            answer.forEachRemaining(row -> ids.add((Integer) row[0]));
        }
        return ids.stream().sorted().toList();
    }

    private static <T> T altered(Class<T> type, T target, BiFunction<String, Object, Object> change) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    try {
                        return change.apply(method.getName(), method.invoke(target, arguments));
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                }));
    }

    private final class Faulty implements Sources {
        @Override
        public SourceHead look(SourceName table) {
            return sources.look(table);
        }

        @Override
        public SourceReader reader(String layout, ObjectStore store, Scheduler threads, ReadCache cache) {
            return altered(
                    SourceReader.class,
                    sources.reader(layout, store, threads, cache),
                    (method, result) -> switch (method) {
                        case "changes" ->
                            ((Optional<?>) result)
                                    .map(Difference.class::cast)
                                    .map(found -> new Difference(
                                            seen(found.added()),
                                            blindToRemovals ? List.of() : seen(found.removed()),
                                            seen(found.standing())));
                        case "files" -> seen((List<?>) result);
                        case "inspect" -> miscounts ? withOneRowLess((ParquetSource) result) : result;
                        default -> result;
                    });
        }

        private List<SourceFile> seen(List<?> entries) {
            return entries.stream()
                    .map(SourceFile.class::cast)
                    .filter(unseen.negate())
                    .toList();
        }

        private static ParquetSource withOneRowLess(ParquetSource file) {
            return new ParquetSource(
                    file.location(),
                    file.size(),
                    file.etag(),
                    file.footerLength(),
                    file.footerChecksum(),
                    file.rows() - 1,
                    file.binding());
        }
    }
}
