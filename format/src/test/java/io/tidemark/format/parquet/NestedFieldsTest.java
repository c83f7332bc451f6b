package io.tidemark.format.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.ReadCache;
import io.tidemark.format.key.KeyReader;
import io.tidemark.format.run.EntryDecoder;
import io.tidemark.format.run.Included;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.FieldPaths;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Type;
import io.tidemark.store.Distance;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.wrapper.ForwardingStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.apache.parquet.example.data.Group;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Fields that are read by themselves, from files that parquet-java wrote. */
class NestedFieldsTest {
    private final Fixture fixture = new Fixture();

    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            repeated int32 a;                                                          | a[]   | 0
            optional group a (LIST) {repeated int32 array;}                            | a[]   | 1
            optional group a (LIST) {repeated group list {optional int32 element;}}    | a[]   | 2
            required group a (LIST) {repeated group bag {required int32 item;}}        | a[]   | 2
            optional group a (LIST) {repeated group array {required int32 x;}}         | a[].x | 2
            optional group a (LIST) {repeated group a_tuple {optional int32 x;}}       | a[].x | 2
            optional group a (LIST) {repeated group e {required int32 x; optional int32 y;}} | a[].x | 2
            repeated group a {required int32 x;}                                       | a[].x | 3
            """)
    void everySpellingOfAListGivesItsElements(String fields, String term, int shape) throws IOException {
        for (WriterVersion version : WriterVersion.values()) {
            fixture.writeForeign(
                    folder.resolve("lists"),
                    fields,
                    options -> options.withWriterVersion(version)
                            .withPageRowCountLimit(100)
                            .withRowGroupRowCountLimit(700),
                    2000,
                    (row, i) -> {
                        Group list = shape == 0 || shape == 3 ? row : row.addGroup(0);
                        elementsOf(i).forEach(element -> (shape < 2 ? list : list.addGroup(0)).add(0, element));
                    });
            Schema schema = fixture.schemaOf("lists");
            ParquetReader reader = fixture.files.open(fixture.files.inspect("lists", schema));
            List<String> entries = new ArrayList<>();
            IndexTerms.parse(schema, List.of(term), "index")
                    .scan(reader, List.of())
                    .forEach((row, bytes, start, end) ->
                            entries.add(row + " " + new KeyReader(bytes, start).next(Type.Primitive.INT, true)));
            assertThat(entries)
                    .isEqualTo(IntStream.range(0, 2000)
                            .boxed()
                            .flatMap(row -> elementsOf(row).distinct().mapToObj(element -> row + " " + element))
                            .toList());
            assertFields(reader, schema, term);
        }
    }

    @Test
    void theKeysOfAMapAreStoredAsRequiredThoughItsTypeDoesNotSaySo() {
        Type text = Type.Primitive.STRING;
        Type map = new Type.MapOf(new Column(2, "key", text, false), new Column(3, "value", text, false));
        ParquetSource file = fixture.write(
                "map", List.of(new Column(1, "attrs", map, false)), List.<Object[]>of(new Object[] {Map.of("k", "v")}));

        Schema stored = fixture.schemaOf("map");
        assertThat(((Type.MapOf) stored.columns().get(0).type()).key().required())
                .isTrue();
        assertThat(fixture.files.open(file).rows(stored.columns()).next()).containsExactly(Map.of("k", "v"));
    }

    @Test
    void aFieldThatTheFileLacksHasAValueForEachElement() {
        Schema written = Fixture.schema("legs list<struct<stops:list<int>>>", "home struct<tags:list<int>>");
        Map<String, List<Integer>> leg = Map.of("stops", List.of(1, 2, 3));
        ParquetSource file = fixture.write(
                "old",
                written.columns(),
                List.of(
                        new Object[] {Arrays.asList(leg, null, Map.of(), leg), Map.of("tags", List.of(1, 2))},
                        new Object[] {List.of(), null},
                        new Object[] {null, Map.of()},
                        new Object[] {List.of(leg), null}));
        Schema grown = Fixture.schema(
                "legs list<struct<stops:list<int>,town:string,km:int,vans:list<int>>>",
                "home struct<tags:list<int>,town:string,km:int>",
                "later list<string>");
        Map<Integer, String> constants = Stream.of("legs[].town", "home.town")
                .collect(Collectors.toMap(
                        name -> FieldPaths.named(grown, name).orElseThrow().id(), name -> "Leeds"));
        assertFields(
                fixture.files.open(file.withBinding(new Binding(false, constants))),
                grown,
                "legs[].town",
                "legs[].km",
                "legs[].vans[]",
                "legs[].stops[]",
                "home.town",
                "home.km",
                "later[]");
    }

    @Test
    void aLongChunkCanBeReadTwiceAtOnce() throws IOException {
        int rows = 1_800_000;
        fixture.writeForeign(
                folder.resolve("long"),
                "required double x;",
                options -> options.withDictionaryEncoding(false).withPageWriteChecksumEnabled(false),
                rows,
                (row, i) -> row.add(0, (double) i));
        Schema schema = fixture.schemaOf("long");
        List<Column> x = schema.columns();
        IndexSpec index = new IndexSpec(1, Layout.SORTED, x, Included.of(x, x, List.of()));
        EntryDecoder decoder = new EntryDecoder(index, x);
        BitSet right = new BitSet();
        ObjectStore near = new ForwardingStore(fixture.store) {
            @Override
            public Distance distance() {
                return Distance.NEAR;
            }
        };
        ParquetFiles files = new ParquetFiles(near, Fixture.SCHEDULER, new ReadCache(Fixture.SCHEDULER, 1 << 20));
        index.entries(files.open(files.inspect("long", schema)))
                .forEach((row, bytes, start, end) ->
                        right.set(row, decoder.decode(Arrays.copyOfRange(bytes, start, end))[0].equals((double) row)));
        assertThat(right.cardinality()).isEqualTo(rows);
    }

    private static IntStream elementsOf(int row) {
        return IntStream.range(0, row % 97 == 0 ? 300 : row % 4).map(i -> (row + i * i) % 50);
    }

    private static void assertFields(ParquetReader reader, Schema schema, String... names) {
        List<Object[]> rows = Fixture.scan(reader, schema.columns());
        for (String name : names) {
            Column field = FieldPaths.named(schema, name).orElseThrow();
            Fixture.assertField(reader, schema.columns(), rows, field, List.of(), new Random(1));
        }
    }
}
