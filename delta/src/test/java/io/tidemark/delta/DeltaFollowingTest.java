package io.tidemark.delta;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.delta.kernel.internal.deletionvectors.Base85Codec;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.FeatureLevel;
import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.core.SystemScheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Lifetime;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.cleanup.Unerased;
import io.tidemark.engine.cluster.server.Caller;
import io.tidemark.engine.cluster.server.Membership;
import io.tidemark.engine.cluster.server.NewFollowers;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.cluster.worker.Worker;
import io.tidemark.engine.command.Clean;
import io.tidemark.engine.command.CreateIndex;
import io.tidemark.engine.command.Repair;
import io.tidemark.engine.follow.Follower;
import io.tidemark.engine.follow.SourceComparison;
import io.tidemark.engine.lookup.Answer;
import io.tidemark.engine.lookup.ReadOptions;
import io.tidemark.engine.source.Census;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.engine.source.SourceReader;
import io.tidemark.engine.source.Sources;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.format.schema.Type;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.wrapper.CountingStore;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.state.Following;
import io.tidemark.timeline.state.Provenance;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.Snapshot;
import io.tidemark.timeline.state.SourceName;
import io.tidemark.timeline.state.TableState;
import java.io.ByteArrayOutputStream;
import java.lang.reflect.Proxy;
import java.math.BigInteger;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

/** Logs that Spark would not write, or not quickly, and what following costs. */
class DeltaFollowingTest {
    private static final String PLACE = "s3://lake/parcels/";
    private static final Instant SEEN = Instant.parse("2020-01-02T03:04:05Z");
    private static final List<Column> COLUMNS = List.of(new Column(1, "ID", Type.Primitive.INT, false));
    private static final String SCHEMA = """
            {"type":"struct","fields":[{"name":"id","type":"integer"},{"name":"seen","type":"timestamp"}]}""";
    private static final List<Column> CHECKPOINT = Schemas.create(
                    List.of(
                            new ColumnDefinition(
                                    "protocol",
                                    "struct<minReaderVersion:int,minWriterVersion:int,readerFeatures:list<string>,writerFeatures:list<string>>",
                                    false),
                            new ColumnDefinition(
                                    "metaData",
                                    "struct<id:string,format:struct<provider:string>,schemaString:string,partitionColumns:list<string>,configuration:map<string,string>>",
                                    false),
                            new ColumnDefinition(
                                    "add",
                                    "struct<path:string,partitionValues:map<string,string>,size:long,modificationTime:long,dataChange:boolean,deletionVector:struct<storageType:string>>",
                                    false),
                            new ColumnDefinition(
                                    "sidecar", "struct<path:string,sizeInBytes:long,modificationTime:long>", false)),
                    List.of())
            .columns();

    private final SystemScheduler scheduler = new SystemScheduler();
    private final SimpleMeterRegistry metrics = new SimpleMeterRegistry();
    private final MemoryStore store = new MemoryStore();
    private final ImportPolicy policy = new ImportPolicy(List.of(URI.create("s3://lake/")), List.of());
    private final ReadCache cache = new ReadCache(scheduler, 64 << 20);
    private volatile int level = FeatureLevel.NEWEST;
    private boolean guessesUtc;
    private NodeContext node;
    private Server server;
    private Worker worker;
    private long version = -1;

    @BeforeEach
    void create() {
        start();
        write("a", 0, 1, 2);
        commit(protocol("", ""), metadata("first"), action("add", "a"));
    }

    private void start() {
        node = new NodeContext(
                        scheduler, store, cache, (_, message, _) -> server.handle(message), metrics, Settings.DEFAULT)
                .following(sources(store));
        server = new Server(node, "server", policy, new Membership() {
            @Override
            public int agreedLevel() {
                return level;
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
        scheduler.close();
    }

    @Test
    void aCommitCostsOneListingAndTwoReadsOfItsOwnFile() {
        commit(IntStream.range(0, 5_000).mapToObj(i -> action("add", "f" + i)).toArray(String[]::new));
        IntStream.range(0, 100).forEach(i -> commit(action("add", "g" + i)));
        CountingStore counted = new CountingStore(store);
        Sources sources = sources(counted);
        SourceHead before = sources.look(SourceName.ofDelta(PLACE));
        long[] start = totals(counted);
        sources.look(SourceName.ofDelta(PLACE));
        assertThat(totals(counted)).containsExactly(start[0] + 1, start[1]);

        commit(action("add", "b"));
        SourceHead head = sources.look(SourceName.ofDelta(PLACE));
        assertThat(sources.reader(head.layout(true), counted, scheduler, cache)
                        .changes(before.current(), head.current(), 10)
                        .orElseThrow()
                        .added())
                .extracting(SourceFile::location)
                .containsExactly(PLACE + "b");
        assertThat(totals(counted))
                .containsExactly(
                        start[0] + 4, start[1] + 2L * action("add", "b").length());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFollowerThatAVacuumHasOutrunResumesAtTheFirstWholeVersion(boolean logCleaned) {
        follow();
        assertThat(column("id")).hasSize(3);
        worker.close();
        commit(action("remove", "a"), action("add", "vacuumed"));
        commit("{\"commitInfo\":{}}");
        write("b", 3);
        commit(action("remove", "vacuumed"), action("add", "b"));
        checkpoint(List.of("b"), false);
        if (logCleaned) {
            cleanLog();
        }
        for (int id = 4; id < 7; id++) {
            write("c" + id, id);
            commit(action("add", "c" + id));
        }
        worker = new Worker(node, "next worker", 2);
        worker.start();

        assertThat(column("id")).containsExactlyInAnyOrder(3, 4, 5, 6);
        assertThat(server.table("t").snapshots().values())
                .extracting(Snapshot::id)
                .endsWith(0L, 3L, 4L, 5L, 6L);
    }

    @Test
    void everyWholeVersionIsFollowedHoweverManyBrokenOnesLieBetween() {
        follow();
        List<Long> whole = new ArrayList<>(List.of(0L));
        whileStopped(() -> {
            for (int round = 0; round < 6; round++) {
                String broken = round % 2 == 0 ? "vacuumed" + round : "s3://other/" + round;
                commit(action("add", broken));
                IntStream.range(0, round).forEach(_ -> commit("{\"commitInfo\":{}}"));
                commit(action("remove", broken));
                whole.add(version);
            }
        });
        assertThat(followedVersions()).isEqualTo(whole);
    }

    @Test
    void afterAHoleEveryVersionFromTheCheckpointOnIsFollowedButThoseWithAnUnknownFeature() {
        follow();
        whileStopped(() -> {
            IntStream.range(0, 3).forEach(_ -> commit("{\"commitInfo\":{}}"));
            checkpoint(List.of("a"), false);
            cleanLog();
            commit(metadata("first"));
            commit(protocol("someday", "someday"));
            commit("{\"commitInfo\":{}}");
            commit(protocol("", ""));
            IntStream.range(0, 1_100).forEach(_ -> commit("{\"commitInfo\":{}}"));
        });
        assertThat(followedVersions()).startsWith(0L, 3L, 4L, 7L, 8L).hasSize(1_104);
    }

    @Test
    void aReadOfTheLatestStartsAgainIfAVacuumTakesItsFile() {
        follow();
        write("b", 3);
        commit(action("remove", "a"), action("add", "b"));
        store.delete(List.of(PLACE + "a"));
        try (Answer answer = server.reader("t").scan(ReadOptions.LATEST)) {
            assertThat(answer.next()[0]).isEqualTo(3);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFieldThatIsRetypedAtAnyDepthOrAfterADropExpiresItsEarlierVersionsOnly(boolean droppedBetween) {
        commit(metadata("first", withField("timestamp")));
        follow();
        commit(droppedBetween ? metadata("first") : madeAt(1));
        followedVersions();
        whileStopped(() -> {
            commit(madeAt(2));
            commit(metadata("first", withField("long")));
            commit(madeAt(3));
        });
        assertThat(followedVersions()).doesNotContain(1L).endsWith(4L, 5L);
    }

    @ParameterizedTest
    @CsvSource({"integer, long, false", "float, double, true", "integer, 'decimal(12,2)', false"})
    void aFieldThatComesBackWiderExpiresNothing(String narrow, String wide, boolean widenedFirst) {
        commit(metadata("first", withField(narrow)));
        follow();
        whileStopped(() -> {
            commit(metadata("first", withField(widenedFirst ? wide : narrow)));
            commit(metadata("first"));
        });
        followedVersions();
        commit(metadata("first", withField(wide)));
        assertThat(followedVersions()).containsExactly(1L, 2L, 3L, 4L);
    }

    @Test
    void theNotesOnNamesGrowByWhatChangedAndStillTellEachVersionsMeaning() {
        IntFunction<String> field = i -> "{\"name\":\"feature_%d\",\"type\":\"long\"}".formatted(i);
        IntFunction<String> first = count -> IntStream.range(0, count)
                .mapToObj(field)
                .collect(Collectors.joining(",", "{\"type\":\"struct\",\"fields\":[", "]}"));
        commit(metadata("first", first.apply(200)));
        follow();
        int atFirst = server.table("t").following().noted().memory().length();
        for (int count = 201; count <= 220; count++) {
            commit(metadata("first", first.apply(count)));
            if (count % 5 == 0) {
                followedVersions();
            }
        }
        commit(metadata(
                        "first",
                        first.apply(220)
                                .replace(
                                        "\"feature_205\"",
                                        "\"feature_205\",\"metadata\":{\"delta.columnMapping.physicalName\":\"col-1\"}"))
                .replace("\"configuration\":{}", "\"configuration\":{\"delta.columnMapping.mode\":\"name\"}"));
        followedVersions();
        assertThat(server.table("t").following().noted().memory().length()).isLessThan(2 * atFirst);
        SourceHead head = sources(store).look(SourceName.ofDelta(PLACE)).seenBy(server.table("t"));
        assertThat(LongStream.rangeClosed(1, 22)
                        .filter(at -> !head.namesReusedSince(at).orElseThrow().isEmpty()))
                .isEqualTo(LongStream.rangeClosed(7, 21).boxed().toList());
    }

    @Test
    void aMendingExpiresOnlyTheVersionsThatDiffer() {
        follow();
        Stream.of("b", "c", "d").forEach(name -> write(name, name.charAt(0)));
        commit(action("add", "b"));
        commit(action("add", "c"));
        commit(madeAt(1));
        commit(madeAt(2));
        followedVersions();
        version = 1;
        commit(action("add", "d"));
        assertThat(server.source("t").history().differsFrom(4)).contains(true);
        await().ignoreExceptions()
                .untilAsserted(() -> assertThat(LongStream.range(0, 5).mapToObj(this::rowsOrErrorAt))
                        .containsExactly(3L, 4L, ErrorCode.EXPIRED, ErrorCode.EXPIRED, 5L));
    }

    @Test
    void aFileThatIsTakenInAgainExpiresOnlyTheVersionsThatHadIt() {
        follow();
        write("b", new Random(1).ints(100_000).toArray());
        commit(action("add", "b"));
        commit(madeAt(1));
        followedVersions();
        write("b", new Random(2).ints(100_000).toArray());
        server.execute("t", new Repair(List.of(), false, false));
        assertThat(LongStream.range(0, 3).mapToObj(this::rowsOrErrorAt))
                .containsExactly(3L, ErrorCode.EXPIRED, 100_003L);
    }

    @Test
    void aVersionWhoseRetypingWasUndoneIsLeftOut() {
        follow();
        whileStopped(() -> {
            commit(metadata("first", SCHEMA.replace("timestamp", "string")));
            commit(metadata("first"));
        });
        assertThat(followedVersions()).containsExactly(0L, 2L);
    }

    @Test
    void anIndexDoesNotPassToTheColumnThatGetsItsId() {
        follow();
        server.execute("t", new CreateIndex(new IndexPlanned("request", "id", List.of("id"), Layout.HASH, 0)));
        await().until(() -> server.table("t").index("id").ready());
        String renamed = SCHEMA.replace("{\"name\":\"id\",", """
                {"name":"old_id","type":"integer","metadata":{"delta.columnMapping.physicalName":"id"}},
                {"name":"id","metadata":{"delta.columnMapping.physicalName":"col-1"},""");
        commit(metadata("first", renamed)
                .replace("\"configuration\":{}", "\"configuration\":{\"delta.columnMapping.mode\":\"name\"}"));
        followedVersions();
        assertThat(server.table("t").index("id").ready()).isTrue();
        commit(metadata("first", renamed));
        followedVersions();
        assertThat(server.table("t").index("id").maintained()).isFalse();
    }

    @Test
    void aRemovalWithOtherEscapesRemovesNothing() {
        write("ü", 3);
        commit(action("add", "ü"));
        follow();
        commit(action("remove", "%C3%BC"));
        assertThat(column("id")).containsExactlyInAnyOrder(0, 1, 2, 3);
        assertThat(server.source("t").history().differsFrom(2)).contains(false);
    }

    @ParameterizedTest
    @CsvSource({"ü, %C3%BC", "%C3%BC, ü", "x%3D1, x=1"})
    void twoSpellingsOfAPathAreToldApartWithNoNewTakeIn(String added, String other) {
        Stream.of("ü", "x=1").forEach(name -> write(name, 3));
        commit(action("add", added));
        follow();
        followedVersions();
        commit(action("remove", other));
        assertThat(column("id")).containsExactlyInAnyOrder(0, 1, 2, 3);
        assertThat(server.table("t").files().nextId())
                .as("no file was taken in again")
                .isEqualTo(2);
        commit(action("add", other));
        assertThat(column("id")).containsExactlyInAnyOrder(0, 1, 2, 3, 3);
        commit(action("remove", added));
        assertThat(column("id")).containsExactlyInAnyOrder(0, 1, 2, 3);
        assertThat(server.source("t").history().differsFrom(4)).contains(false);
        assertThat(followedVersions()).containsExactly(1L, 2L, 3L, 4L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Depot Name=Hull/b", "a:b=1/b", "100%=1/b", "n#=[1]{\u00a0}|^/b"})
    void aPathThatIsNoUriIsTakenAsItStands(String path) {
        follow();
        write(path, 3);
        commit(action("add", path));
        assertThat(column("id")).containsExactlyInAnyOrder(0, 1, 2, 3);
        assertThat(server.source("t").history().differsFrom(1)).contains(false);
        checkpoint(List.of("a", path), false);
        commit(action("remove", "Depot%20Name=Hull/b"));
        assertThat(column("id")).hasSize(4);
        assertThat(server.source("t").history().differsFrom(2)).contains(false);
        commit(action("remove", path));
        assertThat(column("id")).hasSize(3);
        assertThat(server.source("t").history().differsFrom(3)).contains(false);
    }

    @Test
    void aRestoreBringsBackAColumnThatAConvertedFileHasUnderAnotherName() {
        String kept = """
                {"name":"seen","type":"timestamp","metadata":{"delta.columnMapping.id":2}}""";
        String dropped = """
                {"name":"id","type":"integer","metadata":{"delta.columnMapping.id":1,"delta.columnMapping.physicalName":"col-1"}},""";
        Function<String, String> mapped =
                fields -> metadata("first", "{\"type\":\"struct\",\"fields\":[" + fields + "]}")
                        .replace("\"configuration\":{}", "\"configuration\":{\"delta.columnMapping.mode\":\"id\"}");
        commit(mapped.apply(kept));
        follow();
        commit(operation("RESTORE"), mapped.apply(dropped + kept));
        assertThat(column("id")).containsExactly(0, 1, 2);
    }

    @Test
    void aReplacementThatCleansTheFollowedCommitAwayIsFollowed() {
        version--;
        commit(protocol("", ""), metadata("earlier"), action("add", "a"));
        follow();
        write("b", 3);
        whileStopped(() -> {
            commit(operation("CREATE OR REPLACE TABLE"), metadata("first"), action("remove", "a"), action("add", "b"));
            checkpoint(List.of("b"), false);
            cleanLog();
        });
        assertThat(column("id")).containsExactly(3);
    }

    @Test
    void aTableThatWasEmptiedAndVacuumedGetsItsIndex() {
        follow();
        commit(action("remove", "a"));
        store.delete(List.of(PLACE + "a"));
        followedVersions();
        build("id", List.of());
        assertThatThrownBy(() -> server.source("t").history().instantOf(0))
                .hasFieldOrPropertyWithValue("code", ErrorCode.EXPIRED);
    }

    @Test
    void aRepairThatAVacuumOvertakesFindsNoDamage() {
        follow();
        write("b", 3);
        commit(action("remove", "a"), action("add", "b"));
        store.delete(List.of(PLACE + "a"));
        // With trust it does not catch up first, so it is as if the vacuum had come just after that.
        server.execute("t", new Repair(List.of(), true, false));
        assertThat(column("id")).containsExactly(3);
    }

    /** A cubic match would take many minutes. */
    @Test
    @Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aFileOfThousandsOfColumnsIsBound() {
        List<Column> columns = IntStream.range(0, 5_000)
                .mapToObj("the_feature_with_the_number_%d"::formatted)
                .map(name -> new Column(DeltaSchema.idOf(DeltaSchema.ROOT_ID, name), name, Type.Primitive.INT, false))
                .toList();
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        new ParquetWriter(columns, bytes).finish("wide");
        store.put(PLACE + "wide", bytes.toByteArray());
        SourceFile file = new SourceFile(PLACE + "wide", 0, 0, new Provenance(0, ""), Map.of(), null);
        SourceReader reader =
                sources(store).reader(new DeltaLayout(PLACE, null, true, null).text(), store, scheduler, cache);
        assertThat(reader.inspect(file, new Schema(columns, List.of())).rows()).isZero();
    }

    @Test
    void aColumnThatWasJustAddedCanBeIndexed() {
        follow();
        commit(metadata("first", withField("long")));
        build("scan.time", List.of());
    }

    @ParameterizedTest
    @CsvSource({
        "scan.time, interval, false",
        "scan, variant, false",
        "scan, integer, false",
        "scan, variant, true",
        "scan, integer, true"
    })
    void anIndexLeavesOutAnIncludedFieldWhosePlaceHasSomethingElse(String path, String type, boolean droppedSince) {
        commit(metadata("first", withField("long")));
        follow();
        build("id", List.of("scan.time"));
        whileStopped(() -> {
            commit(metadata(
                    "first",
                    path.equals("scan")
                            ? SCHEMA.replace("]}", ",{\"name\":\"scan\",\"type\":\"" + type + "\"}]}")
                            : withField(type)));
            commit(droppedSince ? metadata("first") : madeAt(1));
        });
        followedVersions();
        assertThat(server.table("t").index("index").spec().included()).isNull();
    }

    @Test
    void aUsersNoteDoesNotMoveACommitInTime() {
        commit("{\"commitInfo\":{\"timestamp\":5000,\"timestamp\":5,\"inCommitTimestamp\":\"7\"}}");
        assertThat(sources(store).look(SourceName.ofDelta(PLACE)).current().timeMillis())
                .isEqualTo(5_000);
    }

    @Test
    void aLogThatWasPutBackAndThenCleanedIsComparedWhole() {
        IntStream.of(3, 4).forEach(id -> write("f" + id, id));
        commit(action("add", "f3"));
        follow();
        whileStopped(() -> {
            version--;
            commit(action("add", "f4"));
            commit(madeAt(1));
            checkpoint(List.of("a", "f4"), false);
            cleanLog();
        });
        assertThat(column("id")).containsExactlyInAnyOrder(0, 1, 2, 4);
    }

    @Test
    void twoFilesThatGetTheSameInlineVectorBothLoseTheirRow() {
        write("b", 3, 4);
        commit(action("add", "b"));
        follow();
        commit(action("remove", "a"), action("remove", "b"), action("add", "a", 1), action("add", "b", 1));
        assertThat(column("id")).containsExactlyInAnyOrder(0, 2, 3);
    }

    @Test
    void aFileThatIsListedTwiceWithTwoVectorsIsRefused() {
        commit(action("remove", "a"), action("add", "a", 1));
        follow();
        commit(action("remove", "a"), action("add", "a", 1, 2));
        assertThatThrownBy(() -> column("id"))
                .hasMessageContaining("twice")
                .hasFieldOrPropertyWithValue("code", ErrorCode.NOT_READY);
    }

    @Test
    void aVacuumedFileExpiresOnlyTheVersionsThatHadItAndHoldsUpNoBuild() {
        follow();
        for (String bad : List.of("b", "c")) {
            write(bad, 666);
            commit(action("add", bad));
            commit(action("remove", bad));
        }
        followedVersions();
        store.delete(List.of(PLACE + "b", PLACE + "c"));
        server.execute("t", new CreateIndex(new IndexPlanned("request", "id", List.of("id"), Layout.HASH, 0)));
        await().atMost(Duration.ofMinutes(1))
                .until(() -> server.table("t").index("id").ready());
        whileStopped(() -> {});

        LongFunction<Answer> scan = at -> server.reader("t")
                .scan(ReadOptions.LATEST.withAt(server.source("t").history().instantOf(at)));
        LongStream.of(1, 3)
                .forEach(at -> assertThatThrownBy(() -> scan.apply(at))
                        .hasFieldOrPropertyWithValue("code", ErrorCode.EXPIRED));
        LongStream.of(0, 2, 4)
                .forEach(at -> assertThat(scan.apply(at)).toIterable().hasSize(3));
    }

    @Test
    void afterAHoleADamagedCheckpointCostsOnlyItsOwnVersions() {
        follow();
        whileStopped(() -> {
            IntStream.range(0, 3).forEach(_ -> commit(madeAt(1)));
            cleanLog();
            store.put(PLACE + "_delta_log/%020d.checkpoint.parquet".formatted(version), new byte[20]);
            commit(madeAt(1));
            checkpoint(List.of("a"), false);
            commit(madeAt(1));
        });
        assertThat(followedVersions()).containsExactly(0L, 4L, 5L);
    }

    @Test
    void aLookOutlastsACleanupOfTheLog() {
        IntStream.range(0, 3).forEach(_ -> commit("{\"commitInfo\":{}}"));
        AtomicBoolean cleaned = new AtomicBoolean();
        ObjectStore racing = new ForwardingStore(store) {
            @Override
            public void read(Slice slice, String etag, byte[] target, int targetOffset) {
                if (slice.location().endsWith("0.json") && !cleaned.getAndSet(true)) {
                    checkpoint(List.of("a"), false);
                    cleanLog();
                }
                super.read(slice, etag, target, targetOffset);
            }
        };
        assertThat(sources(racing).look(SourceName.ofDelta(PLACE)).current().id())
                .isEqualTo(3);
        assertThat(cleaned).isTrue();
    }

    @Test
    void aCleanupOfTheLogDuringAComparisonIsNoDamage() {
        IntStream.range(0, 3).forEach(_ -> commit("{\"commitInfo\":{}}"));
        follow();
        build("id", List.of());
        TableState state = server.table("t");
        SourceHead real = node.sources().look(SourceName.ofDelta(PLACE)).seenBy(state);
        SourceHead racing = (SourceHead) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {SourceHead.class}, (_, method, arguments) -> {
                    Object result = method.invoke(real, arguments);
                    if (method.getName().equals("planCensus")) {
                        checkpoint(List.of("a"), false);
                        cleanLog();
                    }
                    return result;
                });
        SourceComparison comparison = new SourceComparison(node, server.board(), new Lifetime(scheduler), state);

        assertThatThrownBy(() -> comparison.compare(racing, state.instant(), SourceComparison.Depth.FOOTERS))
                .isInstanceOfSatisfying(
                        TidemarkException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.UNAVAILABLE));
        assertThat(comparison.compare(real, state.instant(), SourceComparison.Depth.FOOTERS))
                .hasValueSatisfying(found -> assertThat(found.same()).isTrue());
    }

    @Test
    void aStartReadsASmallCheckpointOnceInEachStep() {
        commit("{\"commitInfo\":{}}");
        checkpoint(List.of("a"), false);
        commit(action("add", "b"));
        CountingStore counted = new CountingStore(store);
        Sources sources = sources(counted);
        SourceHead head = sources.look(SourceName.ofDelta(PLACE));
        assertThat(totals(counted)[0])
                .as("the hint, a listing, the checkpoint and the commit")
                .isEqualTo(4);
        SourceReader reader = sources.reader(head.layout(true), counted, scheduler, cache);
        var parts = reader.parts(head.current().listing());
        assertThat(totals(counted)[0]).as("the same on a worker").isEqualTo(4 + 4);
        assertThat(parts).flatMap(part -> reader.files(part, _ -> true)).hasSize(2);
        assertThat(totals(counted)[0]).isEqualTo(4 + 4 + 1);
    }

    @Test
    void serversAgreeThatAnIdleTableMayGoOnResting() {
        SourceHead first = sources(store).look(SourceName.ofDelta(PLACE));
        await().until(() -> scheduler.nowMillis() > first.current().timeMillis());
        Sources other = sources(store);
        assertThat(other.look(SourceName.ofDelta(PLACE)).mark()).isEqualTo(first.mark());
        version--;
        commit(protocol("", ""), metadata("first"), action("add", "b"));
        assertThat(other.look(SourceName.ofDelta(PLACE)).mark()).isNotEqualTo(first.mark());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sharesDivideThePlannedCheckpointThoughANewerOneComes(boolean sidecar) {
        Random random = new Random(1);
        List<String> paths = IntStream.range(0, 24_000)
                .mapToObj(_ -> new BigInteger(1_024, random).toString(32))
                .collect(Collectors.toCollection(ArrayList::new));
        commit("{\"commitInfo\":{}}");
        long size = checkpoint(paths, sidecar);
        commit(
                action("remove", paths.removeLast()),
                action("remove", paths.get(20_000)),
                action("add", paths.get(20_000), 1));
        paths.add("new");
        commit(action("add", "new"), action("add", paths.get(5)), action("add", paths.get(15_000)));
        CountingStore counted = new CountingStore(store);
        SourceHead head = sources(store).look(SourceName.ofDelta(PLACE));
        SourceReader reader = sources(store).reader(head.layout(true), counted, scheduler, cache);
        String plan = head.planCensus(head.current());
        int shares = 12;
        Census first = reader.census(plan, 0, shares);
        assertThat(first.deletes()).hasSize(1);

        checkpoint(paths.reversed(), sidecar);
        List<SourceFile> found = new ArrayList<>(first.data());
        IntStream.range(1, shares)
                .forEach(
                        share -> found.addAll(reader.census(plan, share, shares).data()));
        assertThat(found.stream()
                        .map(SourceFile::location)
                        .sorted()
                        .toList()
                        .equals(paths.stream().map(PLACE::concat).sorted().toList()))
                .as("%d files, each once", found.size())
                .isTrue();
        assertThat(totals(counted)[1]).isLessThan(4 * size);
    }

    @Test
    void aShareFailsIfItsCheckpointHasBeenWrittenAgain() {
        commit(action("add", "b"));
        checkpoint(List.of("a", "b"), false);
        SourceHead head = sources(store).look(SourceName.ofDelta(PLACE));
        SourceReader reader = sources(store).reader(head.layout(true), store, scheduler, cache);
        String plan = head.planCensus(head.current());
        assertThat(IntStream.range(0, 3)
                        .map(share -> reader.census(plan, share, 3).data().size()))
                .containsExactly(0, 0, 2);
        checkpoint(List.of("b", "a"), false);
        assertThatThrownBy(() -> reader.census(plan, 1, 3)).hasFieldOrPropertyWithValue("code", ErrorCode.DAMAGED);
    }

    @Test
    void aPathMeansTheFileThatSparkReads() {
        TableFolder folder = new TableFolder(PLACE, policy.forSources(_ -> false), store, scheduler, cache);
        for (String path : List.of("x//a", "./x/a", "s3a://lake//parcels/x/a", "//lake/parcels/x/a", "/parcels/x/a")) {
            assertThat(folder.locate(URI.create(path))).isEqualTo(PLACE + "x/a");
        }
        for (String path : List.of("//other/parcels/a", "../a", "x/%2E%2E/a")) {
            assertThatThrownBy(() -> folder.locate(URI.create(path)), "%s", path)
                    .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID);
        }
    }

    @Test
    void partsAndSharesEachHoldEveryFileOnce() {
        commit(IntStream.range(0, 12_000).mapToObj(i -> action("add", "f" + i)).toArray(String[]::new));
        commit(action("remove", "f7"), action("remove", "a"), action("add", "a", 1));
        Sources sources = sources(store);
        SourceHead head = sources.look(SourceName.ofDelta(PLACE));
        SourceReader reader = sources.reader(head.layout(true), store, scheduler, cache);
        String listing = head.current().listing();
        Set<SourceFile> counted = new HashSet<>(reader.census(listing, 0, 3).deletes());
        IntStream.range(0, 3)
                .forEach(
                        share -> counted.addAll(reader.census(listing, share, 3).data()));
        assertThat(counted).hasSize(12_001);
        assertThat(reader.parts(listing))
                .hasSize(2)
                .flatMap(part -> reader.files(part, _ -> true))
                .hasSize(12_001)
                .allMatch(counted::remove);
    }

    @Test
    void aCommitMayRestateAFileOrNameItWithoutItsPartition() {
        follow();
        write("b c", 3);
        commit(action("add", "a"), action("add", "b%20c"));
        assertThat(column("id")).containsExactlyInAnyOrder(0, 1, 2, 3);
        commit(action("add", "a", 1), action("remove", "a"));
        commit(action("add", "a", 1), "{\"remove\":{\"path\":\"b%20c\",\"dataChange\":true}}");
        assertThat(column("id")).containsExactly(0, 2);
        commit(action("remove", "a", 1), action("add", "a", 2));
        assertThat(column("id")).containsExactly(0, 1);
        assertThat(column("seen")).containsOnly(Instant.parse("2020-01-02T03:04:05Z"));
        assertThat(metrics.counter(Follower.FULL_COMPARISONS).count()).isOne();
    }

    @Test
    void aCommitThatLostARaceIsNoOlderThanTheWinner() {
        version--;
        commit(protocol("", ""), metadata("first"), madeAt(1_000), action("add", "a"));
        follow();
        commit(madeAt(3_000), action("remove", "a"));
        commit(madeAt(2_000));
        assertThat(column("id")).isEmpty();
        commit(madeAt(2_500));
        commit(madeAt(4_000));
        var source = server.source("t");
        assertThat(Stream.of(2_000, 2_999, 3_000, 4_000)
                        .map(time -> source.history()
                                .snapshotAt(source.history().instantAt(time).orElseThrow())
                                .orElseThrow()))
                .containsExactly(0L, 0L, 3L, 4L);
    }

    @Test
    void aUserDefinedTypeIsReadAsWhatItsFilesStore() {
        follow();
        commit(metadata("first", SCHEMA.replace("\"integer\"", """
                {"type":"udt","class":"example.Id","sqlType":"integer"}""")));
        assertThat(column("id")).containsExactly(0, 1, 2);
    }

    @Test
    void aRemovalWithAnotherVectorRemovesNothing() {
        follow();
        commit(action("add", "a", 1), action("remove", "a"));
        commit(action("remove", "a"));
        assertThat(column("id")).containsExactly(0, 2);
    }

    @Test
    void deletedRowsAreForTheSourceToErase() {
        follow();
        commit(action("add", "a", 1), action("remove", "a"));
        assertThat(column("id")).containsExactly(0, 2);
        // As the route of a purge does, since the read did not wait for the record.
        server.source("t").awaitRecordsOfReads();
        server.execute("t", new Clean(0L, true));

        assertThat(new Unerased(node, server.table("t")).imported())
                .extracting(Unerased.Holder::advice)
                .anyMatch(advice -> advice.contains("source"))
                .noneMatch(advice -> advice.contains("tidemark compact"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPurgeLeavesARewrittenFileToTheSourceAndGivesNoAllClear(boolean byVectorFirst) {
        follow();
        if (byVectorFirst) {
            commit(action("add", "a", 1), action("remove", "a"));
        }
        write("b", 0, 2);
        commit(byVectorFirst ? action("remove", "a", 1) : action("remove", "a"), action("add", "b"));
        assertThat(column("id")).containsExactly(0, 2);
        server.source("t").catchUp();
        server.execute("t", new Clean(0L, true));

        List<Unerased.Holder> left =
                new Unerased(node, server.table("t")).imported().toList();
        assertThat(left).extracting(Unerased.Holder::uri).startsWith(PLACE);
        assertThat(left).anyMatch(holder -> !byVectorFirst || holder.uri().equals(PLACE + "a"));
        assertThat(left).allSatisfy(holder -> {
            assertThat(holder.reason()).isEqualTo(Unerased.Reason.SOURCE);
            assertThat(holder.advice()).contains("VACUUM").doesNotContain("delete");
        });
    }

    @Test
    void aMissingFileIsDamageOnlyWhileTheLatestVersionNeedsIt() {
        write("b", 3);
        commit(action("add", "b"), action("add", "a", 1), action("remove", "a"));
        follow();
        store.delete(List.of(PLACE + "a"));
        commit("{\"commitInfo\":{}}");
        assertThatThrownBy(() -> server.source("t").history().differsFrom(1)).hasMessageContaining("missing");
        commit(action("remove", "a", 1));
        assertThat(server.source("t").history().differsFrom(1)).isEmpty();
    }

    @Test
    void aPathMayPassToAnotherFile() {
        follow();
        commit(action("remove", "a"));
        assertThat(column("id")).isEmpty();
        write("a", 7);
        commit(action("add", "a"));
        assertThat(column("id")).containsExactly(7);
        write("a", 8, 9);
        commit(action("add", "a"));
        assertThat(column("id")).containsExactly(8, 9);
    }

    @ParameterizedTest
    @CsvSource({"catalogManaged, catalogManaged", "someday, someday", "'', coordinatedCommits-preview"})
    void aFeatureIsRefusedByNameWhileItIsOn(String reader, String writer) {
        follow();
        commit(protocol(reader, writer));
        assertThatThrownBy(() -> column("id")).hasMessageContaining(writer);
        assertThatThrownBy(() -> sources(store).look(SourceName.ofDelta(PLACE)))
                .hasMessageContaining(writer)
                .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID);
        commit(protocol("", "onlyForWriters"));
        assertThat(column("id")).hasSize(3);
        assertThatThrownBy(() -> server.source("t").history().instantOf(1))
                .hasFieldOrPropertyWithValue("code", ErrorCode.EXPIRED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"s3://other/x", "s3a://other/x", "../../x", "%2E%2E/%2E%2E/x", "gs://lake/x"})
    void aFileOutsideTheAllowedPlacesStopsReadsUntilItIsRemoved(String path) {
        follow();
        commit(action("add", path));
        assertThatThrownBy(() -> column("id"))
                .hasMessageMatching(".*(allowed place|Invalid).*")
                .hasFieldOrPropertyWithValue("code", ErrorCode.NOT_READY);
        commit(action("remove", path));
        await().ignoreExceptions().until(() -> column("id").size() == 3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"{\"add\":{\"pa", "{\"add\":{}}", "{\"metaData\":{}}", "[1]"})
    void aDamagedCommitStopsReadsUntilItIsMended(String text) {
        follow();
        commit(text);
        assertThatThrownBy(() -> column("id"))
                .hasMessageContaining(PLACE)
                .hasFieldOrPropertyWithValue("code", ErrorCode.NOT_READY);
        version--;
        commit(action("remove", "a"));
        await().ignoreExceptions().until(() -> column("id").isEmpty());
    }

    @Test
    void aVersionThatIsWrittenTwiceIsAnotherTableWhateverItsId() {
        commit(action("add", "a", 1), action("remove", "a"));
        follow();
        version--;
        commit(action("add", "a", 1), action("remove", "a"));
        assertThat(column("id")).containsExactly(0, 2);
        version--;
        commit(action("add", "a", 2), action("remove", "a"));
        assertThatThrownBy(() -> column("id")).hasMessageContaining("another table has its place");
    }

    @Test
    void aClusterWithOlderNodesTakesNoZone() {
        level = FeatureLevel.LEAST;
        assertThatThrownBy(() -> followIn("UTC"))
                .hasMessageContaining("upgraded")
                .hasFieldOrPropertyWithValue("code", ErrorCode.REFUSED);
        assertThat(server.tableNames()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "2026-07-01 09:00:00, 2026-07-01T08:00:00Z",
        "2026-01-01T09:00:00.000001, 2026-01-01T09:00:00.000001Z",
        "2026-07-01, 2026-06-30T23:00:00Z",
        "2026-03-29 01:30:00, 2026-03-29T01:30:00Z",
        "2026-10-25 01:30:00, 2026-10-25T00:30:00Z"
    })
    void aPartitionsTimeWithNoZoneNeedsItsWriters(String text, Instant meant) {
        addAt(text);
        assertThatThrownBy(this::follow)
                .hasMessageContainingAll(text, "--zone")
                .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID);
        followIn("Europe/London");
        assertThat(column("seen")).containsOnly(SEEN, meant);
    }

    @Test
    void suchATimeThatComesLaterWaitsForTheZoneAndCostsNoVersion() {
        follow();
        addAt("2026-07-01 09:00:00");
        assertThatThrownBy(() -> column("id"))
                .hasMessageContaining("--zone")
                .hasFieldOrPropertyWithValue("code", ErrorCode.NOT_READY);
        followIn("+01:00");
        followIn("+01:00");
        assertThatThrownBy(() -> followIn("UTC")).hasMessageContaining("has the zone +01:00");
        assertThat(column("seen")).containsOnly(SEEN, Instant.parse("2026-07-01T08:00:00Z"));
        assertThat(rowsOrErrorAt(0)).isEqualTo(3L);
    }

    @ParameterizedTest
    @CsvSource({"UTC, 2026-07-01T09:00:00Z, 2", "Europe/London, 2026-07-01T08:00:00Z, 3"})
    void aTableThatWasFollowedUnderTheGuessWaitsForItsZone(String zone, Instant meant, long filesEver) {
        whileStopped(() -> {
            level = FeatureLevel.LEAST;
            guessesUtc = true;
        });
        addAt("2026-07-01 09:00:00");
        follow();
        long firstId = server.table("t").files().all().findFirst().orElseThrow().id();
        build("seen", List.of());
        commit(operation("nothing"));
        assertThat(column("seen")).contains(Instant.parse("2026-07-01T09:00:00Z"));
        whileStopped(() -> {
            level = FeatureLevel.NEWEST;
            guessesUtc = false;
        });
        await().until(() -> server.table("t").header().level() == level);
        assertThat(sources(store).mayHaveMisread(server.table("t"))).isTrue();
        assertThat(rowsOrErrorAt(1)).isEqualTo(ErrorCode.NOT_READY);
        await().untilAsserted(() -> assertThatThrownBy(() -> column("seen")).hasMessageContaining("--zone"));
        assertThat(Following.isOutdated(server.table("t"), server.table("t").instant()))
                .isTrue();

        followIn(zone);

        assertThat(column("seen")).containsOnly(SEEN, meant);
        assertThat(rowsOrErrorAt(1)).isEqualTo(ErrorCode.EXPIRED);
        assertThat(rowsOrErrorAt(2)).isEqualTo(4L);
        assertThat(server.table("t").index("index").ready()).isTrue();
        assertThat(server.table("t").files().nextId() - firstId).isEqualTo(filesEver);
    }

    private void addAt(String time) {
        write("b", 3);
        commit(action("add", "b").replace(SEEN.toString(), time));
    }

    private void followIn(String zone) {
        new NewFollowers(node, server)
                .create("t", SourceName.ofDelta(PLACE), Retention.DEFAULT, ZoneId.of(zone), List.of(), Caller.PRESENT);
    }

    private Sources sources(ObjectStore seen) {
        Sources real = new DeltaSources(Sources.NONE, seen, policy, scheduler, cache);
        return !guessesUtc
                ? real
                : new Sources() {
                    @Override
                    public SourceHead look(SourceName name) {
                        return real.look(name);
                    }

                    /** As a worker of 0.5.0. */
                    @Override
                    public SourceReader reader(String layout, ObjectStore files, Scheduler threads, ReadCache read) {
                        return real.reader(layout.replaceFirst("}$", ",\"zone\":\"UTC\"}"), files, threads, read);
                    }
                };
    }

    private void whileStopped(Runnable work) {
        worker.close();
        server.close();
        work.run();
        start();
    }

    private List<Long> followedVersions() {
        server.source("t").catchUp();
        return server.table("t").snapshots().values().stream().map(Snapshot::id).toList();
    }

    /** Leaves the latest commit. */
    private void cleanLog() {
        for (int old = 0; old < version; old++) {
            store.delete(List.of(PLACE + "_delta_log/%020d.json".formatted(old)));
        }
    }

    private void follow() {
        new NewFollowers(node, server).create("t", SourceName.ofDelta(PLACE), Retention.DEFAULT, Caller.PRESENT);
    }

    private void build(String column, List<String> include) {
        server.execute(
                "t", new CreateIndex(new IndexPlanned("request", "index", List.of(column), Layout.SORTED, 0, include)));
        await().atMost(Duration.ofSeconds(40))
                .until(() -> server.table("t").index("index").ready());
    }

    private Object rowsOrErrorAt(long at) {
        try (Answer answer = server.reader("t")
                .scan(ReadOptions.LATEST.withAt(server.source("t").history().instantOf(at)))) {
            AtomicLong rows = new AtomicLong();
            answer.forEachRemaining(_ -> rows.incrementAndGet());
            return rows.get();
        } catch (TidemarkException e) {
            return e.code();
        }
    }

    private List<Object> column(String name) {
        List<Object> values = new ArrayList<>();
        try (Answer answer =
                server.reader("t").scan(ReadOptions.LATEST.upToSource().withColumns(List.of(name)))) {
            answer.forEachRemaining(row -> values.add(row[0]));
        }
        return values;
    }

    private static long[] totals(CountingStore counted) {
        return new long[] {
            counted.counts().values().stream()
                    .mapToLong(CountingStore.Count::requests)
                    .sum(),
            counted.counts().values().stream()
                    .mapToLong(CountingStore.Count::bytes)
                    .sum()
        };
    }

    private void write(String name, int... ids) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ParquetWriter writer = new ParquetWriter(COLUMNS, bytes);
        Arrays.stream(ids).forEach(id -> writer.write(new Object[] {id}));
        writer.finish(name);
        store.put(PLACE + name, bytes.toByteArray());
    }

    /** Of the latest version. Returns the size of the file that has the paths. */
    private long checkpoint(List<String> paths, boolean sidecar) {
        String name = "%020d.checkpoint.parquet".formatted(version);
        store.put(
                PLACE + TableFolder.HINT,
                DeltaJson.text(Map.of("version", version, "size", paths.size())).getBytes(StandardCharsets.UTF_8));
        Stream<String> definition = Stream.of(protocol("", ""), metadata("first"));
        Stream<String> adds = paths.stream().map(path -> action("add", path));
        if (!sidecar) {
            return writeActions(name, Stream.concat(definition, adds));
        }
        long size = writeActions("_sidecars/s" + version + ".parquet", adds);
        writeActions(
                name,
                Stream.concat(
                        definition,
                        Stream.of(DeltaJson.text(Map.of(
                                "sidecar",
                                Map.of(
                                        "path",
                                        "s" + version + ".parquet",
                                        "sizeInBytes",
                                        size,
                                        "modificationTime",
                                        0))))));
        return size;
    }

    @SuppressWarnings("unchecked")
    private long writeActions(String name, Stream<String> actions) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ParquetWriter writer = new ParquetWriter(CHECKPOINT, bytes);
        actions.forEach(text -> {
            Map<String, Map<String, Object>> line = DeltaJson.read(text, Map.class);
            for (String wide : List.of("size", "sizeInBytes", "modificationTime")) {
                line.values()
                        .forEach(fields -> fields.computeIfPresent(wide, (_, number) -> ((Number) number).longValue()));
            }
            writer.write(
                    CHECKPOINT.stream().map(column -> line.get(column.name())).toArray());
        });
        writer.finish(name);
        store.put(PLACE + "_delta_log/" + name, bytes.toByteArray());
        return bytes.size();
    }

    private void commit(String... actions) {
        store.put(
                PLACE + "_delta_log/%020d.json".formatted(++version),
                String.join("\n", actions).getBytes(StandardCharsets.UTF_8));
    }

    private static String protocol(String reader, String writer) {
        Function<String, List<String>> with =
                feature -> feature.isEmpty() ? List.of("deletionVectors") : List.of("deletionVectors", feature);
        return DeltaJson.text(Map.of(
                "protocol",
                Map.of(
                        "minReaderVersion",
                        3,
                        "minWriterVersion",
                        7,
                        "readerFeatures",
                        with.apply(reader),
                        "writerFeatures",
                        with.apply(writer))));
    }

    private static String withField(String type) {
        return SCHEMA.replace("]}", """
                ,{"name":"scan","type":{"type":"struct","fields":[{"name":"time","type":"%s"}]}}]}""".formatted(type));
    }

    private static String operation(String name) {
        return "{\"commitInfo\":{\"operation\":\"" + name + "\"}}";
    }

    private static String madeAt(long millis) {
        return "{\"commitInfo\":{\"timestamp\":" + millis + "}}";
    }

    private static String metadata(String id) {
        return metadata(id, SCHEMA);
    }

    private static String metadata(String id, String schema) {
        return DeltaJson.text(Map.of(
                "metaData",
                Map.of(
                        "id",
                        id,
                        "format",
                        Map.of("provider", "parquet"),
                        "schemaString",
                        schema,
                        "partitionColumns",
                        List.of("seen"),
                        "configuration",
                        Map.of())));
    }

    private static String action(String verb, String path, int... deleted) {
        return """
                {"%s":{"path":"%s","partitionValues":{"seen":"2020-01-02T03:04:05Z"},"size":1,"modificationTime":0,"dataChange":true,"deletionVector":%s}}""".formatted(
                verb, path, deleted.length == 0 ? null : DeltaJson.text(inline(RoaringBitmap.bitmapOf(deleted))));
    }

    private static StoredVector inline(RoaringBitmap positions) {
        int portableFormat = 1681511377;
        ByteBuffer bytes =
                ByteBuffer.allocate(16 + positions.serializedSizeInBytes()).order(ByteOrder.LITTLE_ENDIAN);
        positions.serialize(bytes.putInt(portableFormat).putLong(1).putInt(0));
        return new StoredVector(
                "i", Base85Codec.encodeBytes(bytes.array()), null, bytes.capacity(), positions.getCardinality());
    }
}
