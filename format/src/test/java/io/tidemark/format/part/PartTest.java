package io.tidemark.format.part;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.format.key.KeyEncoder;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.Layout;
import io.tidemark.format.run.Run;
import io.tidemark.format.run.RunReader;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.health.StoreHealth;
import io.tidemark.store.wrapper.ForwardingStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartTest {
    private static final Schema SCHEMA = Schemas.create(
            List.of(new ColumnDefinition("postcode", "string", false), new ColumnDefinition("id", "long", true)),
            List.of("id"));
    private static final IndexSpec BY_ID = new IndexSpec(3, Layout.HASH, SCHEMA.keyColumns());
    private static final IndexSpec BY_POSTCODE = new IndexSpec(4, Layout.SORTED, List.of(SCHEMA.column("postcode")));
    private static final TableSpec TABLE = new TableSpec("t1", 7, SCHEMA, List.of(BY_ID, BY_POSTCODE));

    private final SystemScheduler scheduler = new SystemScheduler();
    private final MemoryStore store = new MemoryStore();
    private final ReadCache cache = new ReadCache(scheduler, 0);
    private final ParquetFiles parquet = new ParquetFiles(store, scheduler, cache);
    private final PartWriter writer = new PartWriter(store, scheduler);

    @AfterEach
    void close() {
        scheduler.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {3_000, 40_000})
    void entriesNameTheRowsOfTheDataFileEvenWhenTheWriterReusesItsArray(int count) {
        Object[] reused = new Object[2];
        Iterator<Object[]> rows = LongStream.range(0, count)
                .mapToObj(id -> {
                    reused[0] = "P" + id % 1000;
                    reused[1] = id;
                    return reused;
                })
                .iterator();
        Part part = load(TABLE, writer.write(TABLE, PartKind.ROWS, rows));

        assertThat(part.keys().count()).isEqualTo(count);
        assertThat(positions(part, BY_ID, count - 1L)).containsExactly(count - 1);
        assertThat(positions(part, BY_POSTCODE, "P7"))
                .isEqualTo(IntStream.range(0, count / 1000)
                        .mapToObj(i -> i * 1000 + 7)
                        .toList());
        assertThat(parquet.open(part.data())
                        .fetch(SCHEMA.columns(), new int[] {2007})
                        .get(0))
                .containsExactly("P7", 2007L);
    }

    @Test
    void aSmallPartStoresNoEntriesForItsRecordKeyBesideItsKeys() {
        String token = writer.write(TABLE, PartKind.ROWS, rows(new Object[] {"P", 1L}));
        Part part = load(TABLE, token);

        assertThat(part.entries().get(BY_ID.id()).get(0).slice().offset())
                .isEqualTo(part.keys().slice().offset());
        IndexSpec other = new IndexSpec(BY_ID.id(), Layout.HASH, BY_POSTCODE.columns());
        assertThat(load(new TableSpec("t1", 7, SCHEMA, List.of(other)), token).entries())
                .isEmpty();
    }

    @Test
    void theRecordKeysOfAnOlderWritersPartAreNoOtherIndexsEntries() {
        PartToken token = PartToken.parse(writer.write(TABLE, PartKind.ROWS, rows(new Object[] {"P", 1L})));
        Sidecar sidecar = Sidecar.decode(store.get(token.sidecarLocation()), token.sidecarLocation());
        sidecar.sections().remove(Long.MIN_VALUE);
        store.put(token.sidecarLocation(), sidecar.encode());

        IndexSpec other = new IndexSpec(BY_ID.id(), Layout.HASH, BY_POSTCODE.columns());
        assertThatThrownBy(() -> load(new TableSpec("t1", 7, SCHEMA, List.of(other)), token.toString()))
                .hasMessageContaining("its record keys are not the entries of index 3");
    }

    @Test
    void idsThatWereGivenOutAgainAreNotTakenForWhatTheWriterMeant() {
        String token = writer.write(TABLE, PartKind.ROWS, rows(new Object[] {"P", 1L}));

        IndexSpec other = new IndexSpec(BY_POSTCODE.id(), Layout.SORTED, SCHEMA.keyColumns());
        assertThat(load(new TableSpec("t1", 7, SCHEMA, List.of(BY_ID, other)), token)
                        .entries())
                .containsOnlyKeys(BY_ID.id());
        Schema renamed = Schemas.create(
                List.of(new ColumnDefinition("town", "string", false), new ColumnDefinition("id", "long", true)),
                List.of("id"));
        assertThatThrownBy(() -> load(new TableSpec("t1", 7, renamed, List.of()), token))
                .hasMessageContaining("Upload it again");
    }

    @Test
    void aBadKeyIsNamedThoughTheDataFileHasNotReachedIt() {
        Iterator<Object[]> rows = LongStream.range(0, 100_000)
                .mapToObj(id -> new Object[] {id == 600 ? "\ud800" : "P", id})
                .iterator();

        assertThatThrownBy(() -> writer.write(TABLE, PartKind.ROWS, rows))
                .hasMessageContainingAll("postcode", "half of a surrogate pair");
    }

    @Test
    void aSpecThatArrivesAfterTheLastRowStillDecidesTheNameAndTheIndexes() {
        CompletableFuture<TableSpec> spec = new CompletableFuture<>();
        Iterator<Object[]> rows = LongStream.range(0, 2000)
                .mapToObj(id -> {
                    if (id == 1999) {
                        spec.complete(TABLE);
                    }
                    return new Object[] {"P", id};
                })
                .iterator();
        String token = writer.write(SCHEMA, spec, PartKind.ROWS, rows, new Omissions());

        assertThat(PartToken.parse(token).name().basis()).isEqualTo(7);
        assertThat(positions(load(TABLE, token), BY_ID, 0L)).containsExactly(0);
    }

    @Test
    void anIndexOnAColumnThatTheWriterDoesNotKnowSeesNull() {
        Schema wider = Schemas.withColumn(SCHEMA, new ColumnDefinition("depot", "int", false));
        IndexSpec byDepot = new IndexSpec(9, Layout.SORTED, List.of(wider.column("depot")));
        TableSpec table = new TableSpec("t1", 9, wider, List.of(byDepot));
        Part part = load(
                table,
                writer.write(
                        SCHEMA,
                        CompletableFuture.completedFuture(table),
                        PartKind.ROWS,
                        rows(new Object[] {"P", 1L}),
                        new Omissions()));

        assertThat(positions(part, byDepot, null)).containsExactly(0);
    }

    @Test
    void deletesHoldOnlyKeysAndAnEmptyPartNothing() {
        Part deletes = load(TABLE, writer.write(TABLE, PartKind.DELETES, rows(new Object[] {1L}, new Object[] {2L})));
        assertThat(deletes.data()).isNull();
        assertThat(deletes.entries()).isEmpty();
        assertThat(deletes.keys().count()).isEqualTo(2);
        assertThat(load(TABLE, writer.write(TABLE, PartKind.ROWS, rows()))).isEqualTo(new Part(null, null, Map.of()));
    }

    @Test
    void aBadRowIsNamedAndLeavesNothingInTheStore() {
        assertThatThrownBy(() ->
                        writer.write(TABLE, PartKind.ROWS, rows(new Object[] {"P", 1L}, new Object[] {"P", null})))
                .hasMessage("Invalid row 2, column 'id': A value is required");
        assertThatThrownBy(() -> writer.write(TABLE, PartKind.ROWS, rows(new Object[] {"P", 1})))
                .hasMessageContaining("must be Long, not Integer");
        assertThatThrownBy(() -> writer.write(TABLE, PartKind.ROWS, rows(new Object[] {"P"})))
                .hasMessageContaining("Expected postcode, id");
        assertThat(store.list("", 10)).isEmpty();
    }

    @Test
    void anAlteredTokenNamesNothingElse() {
        PartToken real = PartToken.parse(writer.write(TABLE, PartKind.ROWS, rows(new Object[] {"P", 1L})));
        for (String invalid : List.of(
                "",
                real.dataLocation(),
                "p1.t1/../t2." + real.name() + ".0",
                "p1.t1." + real.name() + "/x.0",
                new PartToken("t2", real.name(), real.dataSize(), real.sidecarSize()).toString(),
                new PartToken("t1", real.name(), 0, real.sidecarSize()).toString(),
                new PartToken("t1", real.name(), real.dataSize() - 1, real.sidecarSize()).toString())) {
            assertThatThrownBy(() -> load(TABLE, invalid))
                    .as(invalid)
                    .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID);
        }
        String younger = new PartToken(
                        "t1", new UploadName(8, real.name().unique()), real.dataSize(), real.sidecarSize())
                .toString();
        assertThatThrownBy(() -> load(TABLE, younger)).hasFieldOrPropertyWithValue("code", ErrorCode.REFUSED);
    }

    @Test
    void aPartWhoseDataIsGoneIsRefusedAndADamagedSidecarIsNamed() {
        PartToken token = PartToken.parse(writer.write(TABLE, PartKind.ROWS, rows(new Object[] {"P", 1L})));
        byte[] sidecar = store.get(token.sidecarLocation());
        store.delete(List.of(token.dataLocation()));
        assertThatThrownBy(() -> load(TABLE, token.toString())).hasFieldOrPropertyWithValue("code", ErrorCode.REFUSED);

        sidecar[sidecar.length / 2] ^= 1;
        store.delete(List.of(token.sidecarLocation()));
        store.put(token.sidecarLocation(), sidecar);
        assertThatThrownBy(() -> load(TABLE, token.toString()))
                .isInstanceOf(DamagedObjectException.class)
                .hasMessageContaining(token.sidecarLocation());
    }

    @Test
    void aPartLeavesAStoreThatStopsAnswering() {
        CompletableFuture<String> stuck = new CompletableFuture<>();
        ObjectStore limping = new ForwardingStore(store) {
            @Override
            public void put(String location, byte[] bytes) {
                if (location.endsWith(".parquet") && stuck.complete(location)) {
                    scheduler.await(new CompletableFuture<>());
                }
                super.put(location, bytes);
            }

            @Override
            public StoreHealth health() {
                return new StoreHealth() {
                    @Override
                    public boolean hasChoice() {
                        return true;
                    }

                    @Override
                    public boolean shouldPassOver(String location) {
                        return location.equals(stuck.getNow(""));
                    }
                };
            }
        };

        Part part =
                load(TABLE, new PartWriter(limping, scheduler).write(TABLE, PartKind.ROWS, rows(new Object[] {"P", 1L
                        })));

        assertThat(part.data().location()).isNotEqualTo(stuck.join());
        assertThat(positions(part, BY_ID, 1L)).containsExactly(0);
    }

    @Test
    void namesDoNotRiseInOrderAndThoseOfOlderWritersStillLoad() {
        List<PartToken> tokens = IntStream.range(0, 20)
                .mapToObj(i -> PartToken.parse(writer.write(TABLE, PartKind.ROWS, rows(new Object[] {"P", 1L}))))
                .toList();
        TablePaths paths = new TablePaths(TABLE.id());
        assertThat(tokens.stream()
                        .map(token ->
                                token.dataLocation().charAt(paths.uploads().length()))
                        .distinct())
                .hasSizeGreaterThan(3);
        assertThat(paths.pinOf(HashPrefix.tagged(paths.workPrefix(12) + "a.run")))
                .hasValue(12);

        PartToken token = tokens.get(0);
        String stem = paths.uploads() + token.name();
        store.put(stem + ".parquet", store.get(token.dataLocation()));
        store.put(stem + ".part", store.get(token.sidecarLocation()));
        assertThat(load(TABLE, "p1.t1." + token.name() + "." + token.dataSize() + ".900")
                        .data()
                        .location())
                .isEqualTo(stem + ".parquet");
        assertThat(List.of(stem + ".part", token.sidecarLocation()))
                .allSatisfy(location -> assertThat(paths.uploadOf(location)).contains(token.name()));
    }

    private Part load(TableSpec table, String token) {
        return new PartLoader(store, scheduler, parquet).load(table, PartToken.parse(token));
    }

    private static Iterator<Object[]> rows(Object[]... rows) {
        return Arrays.asList(rows).iterator();
    }

    private List<Integer> positions(Part part, IndexSpec index, Object value) {
        Run run = new Run(
                new long[] {1}, new int[] {part.data().rows()}, part.entries().get(index.id()));
        KeyRange key = KeyRange.exactly(new KeyEncoder(index.columns()).encode(new Object[] {value}));
        List<Integer> positions = new ArrayList<>();
        new RunReader(store, scheduler, cache)
                .find(index.layout(), run, List.of(key), (file, position) -> positions.add(position));
        return positions;
    }
}
