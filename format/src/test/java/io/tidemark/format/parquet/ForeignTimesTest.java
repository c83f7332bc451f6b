package io.tidemark.format.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.ReadCache;
import io.tidemark.format.schema.Schema;
import io.tidemark.store.FolderStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.NanoTime;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Dates and times read as their writer meant them, or their file is refused. They are in lists, as nested fields. */
class ForeignTimesTest {
    private static final String NAME = "times.parquet";
    private static final long NOON_MILLIS = 43_200_000;
    private static final int JULIAN_DAY_OF_1970 = 2_440_588;

    private final Fixture fixture = new Fixture();
    private Map<String, String> notes = Map.of();

    @TempDir
    Path folder;

    @Test
    void aTimeOfDayIsMicrosecondsInALongAndMillisecondsInAnInt() throws IOException {
        write("int32 v (TIME(MILLIS,true))", (int) NOON_MILLIS);
        assertReads("int", (int) NOON_MILLIS);
        assertReads("long", NOON_MILLIS * 1_000);
        assertRefused("decimal(20,0)", "time of day");

        write("int64 v (TIME(MICROS,false))", 1_000L);
        assertReads("long", 1_000L);
        assertRefused("int", "an int only milliseconds");

        write("int64 v (TIME(NANOS,false))", NOON_MILLIS * 1_000_000);
        assertReads("long", NOON_MILLIS * 1_000);
    }

    @Test
    void aFileThatAnEarlierReleaseTookKeepsItsUnitAsItsIndexEntriesDo() throws IOException {
        write("int64 v (TIME(NANOS,false))", 5_000L);
        Schema schema = schema("long");
        ParquetSource old = fixture.files.inspect(NAME, schema).withBinding(Binding.BY_NAME);
        assertThat(fixture.files.open(old).rows(schema.columns()).next()).containsExactly(List.of(5_000L));
    }

    @Test
    void nanosecondsAreRefusedButThoseOfInt96AreCut() throws IOException {
        write("int64 v (TIMESTAMP(NANOS,true))", 1_000L, 1_001L, 2_000L);
        assertRefused("timestamptz", "finer than a microsecond");

        write("int64 v (TIME(NANOS,false))", 1_000L, 1_001L, 2_000L);
        assertRefused("long", "finer than a microsecond");

        write("int96 v", int96("1970-01-01", 1_000), int96("1970-01-01", 1_001), int96("1970-01-02", 0));
        assertReads(
                "timestamptz",
                Instant.EPOCH.plusNanos(1_000),
                Instant.EPOCH.plusNanos(1_000),
                Instant.parse("1970-01-02T00:00:00Z"));
        assertReads("long", 1_000L, 1_001L, LocalTime.MAX.toNanoOfDay() + 1);
    }

    @Test
    void aFollowedTablesInt96IsCutToMicroseconds() throws IOException {
        write("int96 v", int96("1969-12-31", 1_999));
        Schema schema = schema("timestamptz");
        ParquetSource file = fixture.files.inspectForOthers(NAME, schema, fields -> Binding.BY_NAME);
        assertThat(fixture.files.open(file).rows(schema.columns()).next())
                .containsExactly(List.of(Instant.parse("1969-12-31T00:00:00.000001Z")));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            org.apache.spark.version=3.5.0                                  | false | false
            org.apache.spark.version=3.5.0 org.apache.spark.legacyDateTime= | true  | false
            org.apache.spark.version=3.5.0 org.apache.spark.legacyINT96=    | false | true
            org.apache.spark.version=3.0.1                                  | false | true
            org.apache.spark.version=2.4.8                                  | true  | true
            org.apache.spark.sql.parquet.row.metadata={}                    | true  | true
            writer.date.proleptic=false                                     | true  | true
            writer.date.proleptic=true                                      | false | false
            """)
    void theLegacyCalendarIsRefusedWhereItDiffers(String marks, boolean legacyDates, boolean legacyInt96)
            throws IOException {
        notes = Arrays.stream(marks.split(" "))
                .map(mark -> mark.split("=", -1))
                .collect(Collectors.toMap(mark -> mark[0], mark -> mark[1]));
        LocalDate first = LocalDate.of(1582, 10, 15);
        write("int32 v (DATE)", (int) first.toEpochDay());
        assertReads("date", first);
        write("int96 v", int96("1900-01-01", 0));
        assertReads("timestamptz", Instant.parse("1900-01-01T00:00:00Z"));

        write("int32 v (DATE)", 0, (int) first.toEpochDay() - 1);
        assertRefusedIf(legacyDates, "date", LocalDate.EPOCH, first.minusDays(1));
        write("int96 v", int96("1970-01-01", 0), int96("1899-12-31", 0));
        assertRefusedIf(legacyInt96, "timestamptz", Instant.EPOCH, Instant.parse("1899-12-31T00:00:00Z"));
    }

    @Test
    void aJulianDayOfAnEarlyHiveIsRefusedAndNeverRead() throws IOException {
        MessageType type = MessageTypeParser.parseMessageType("message hive_schema { optional int32 day (DATE); }");
        Path file = folder.resolve(NAME);
        try (var writer = ExampleParquetWriter.builder(new LocalOutputFile(file))
                .withType(type)
                .build()) {
            writer.write(new SimpleGroup(type).append("day", 0));
            writer.write(new SimpleGroup(type).append("day", -719_164));
        }
        fixture.store.put(NAME, Files.readAllBytes(file));
        Schema schema = Fixture.schema("day date");
        assertThatThrownBy(() -> fixture.files.inspect(NAME, schema)).hasMessageContaining("Julian calendar");

        ParquetReader takenEarlier = fixture.files.open(
                fixture.files.inspectOwn(NAME, Files.size(file)).withBinding(Binding.BY_NAME));
        assertThat(takenEarlier.fetch(schema.columns(), new int[] {0})).containsExactly(new Object[] {LocalDate.EPOCH});
        assertThatThrownBy(() -> takenEarlier.fetch(schema.columns(), new int[] {1}))
                .hasMessageContaining("Julian calendar");
    }

    @Test
    void anIntervalGivesNoColumnButFitsOneThatWasDeclaredBinary() throws IOException {
        fixture.writeForeign(
                folder.resolve(NAME),
                "optional fixed_len_byte_array(12) took (INTERVAL);",
                options -> options,
                1,
                (row, i) -> row.add("took", Binary.fromConstantByteArray(new byte[12])));
        assertThatThrownBy(() -> fixture.files.columnsOf(NAME)).hasMessageContainingAll("'took'", "interval");
        assertThat(fixture.files.inspect(NAME, Fixture.schema("took binary")).rows())
                .isOne();
    }

    @Test
    void aGeometryThatOnlyANoteNamesIsBytesAndARewrittenFileKeepsTheNote() throws IOException {
        GeoNotes notes = new GeoNotes(Fixture.schema("place binary").columns());
        notes.add(geoParquet("\"crs\":null,\"bbox\":[0,0,1,1],\"geometry_types\":[\"Point\"]"));
        notes.add(geoParquet("\"crs\":null,\"bbox\":[5,5,6,6]"));
        assertThat(fixture.files.columnsOf(NAME).get(0).type()).isEqualTo("binary");
        assertThat(notes.common().get("geo"))
                .contains("\"place\":{\"encoding\":\"WKB\",\"crs\":null,\"geometry_types\":[]}", "1.0.0");

        notes.add(geoParquet("\"crs\":{\"name\":\"another\"}"));
        assertThat(notes.common()).isEmpty();
    }

    private ParquetReader geoParquet(String entries) throws IOException {
        String note =
                "{\"version\":\"1.0.0\",\"primary_column\":\"place\",\"columns\":{\"place\":{\"encoding\":\"WKB\","
                        + entries + "}}}";
        fixture.writeForeign(
                folder.resolve(NAME),
                "optional binary place;",
                options -> options.withExtraMetaData(Map.of("geo", note)),
                1,
                (row, i) -> {});
        return fixture.files.open(fixture.files.inspect(NAME, Fixture.schema("place binary")));
    }

    @Test
    void timesThatIcebergReadersMisreadAreMarked() throws IOException {
        write("int64 v (TIMESTAMP(MILLIS,true))", 1L);
        assertThat(quirk()).contains("another type");
        write("int96 v", int96("9999-12-31", 0));
        assertThat(quirk()).contains("2262");
        write("int64 v (TIMESTAMP(MICROS,true))", 1L);
        assertThat(quirk()).isNull();
    }

    @Test
    void millisecondsThatAnEarlierReleaseLetPassAreFoundAgain() throws IOException {
        Schema schema = schema("timestamptz");
        FolderStore store = new FolderStore(folder);
        for (String unit : List.of("MILLIS", "MICROS")) {
            write("int64 v (TIMESTAMP(" + unit + ",true))", 1L);
            ReadCache cache = new ReadCache(Fixture.SCHEDULER, 1 << 20);
            ParquetFiles files = new ParquetFiles(store, Fixture.SCHEDULER, cache);
            ParquetSource old = files.inspect(folder.resolve(NAME).toUri().toString(), schema)
                    .withBinding(Binding.BY_NAME);
            assertThat(new MisreadFiles(files, Fixture.SCHEDULER, cache).among(Stream.of(old), schema))
                    .hasSize(unit.equals("MILLIS") ? 1 : 0);
        }
    }

    private String quirk() {
        return fixture.files.inspect(NAME, schema("timestamptz")).binding().quirk();
    }

    private static NanoTime int96(String day, long nanos) {
        return new NanoTime((int) LocalDate.parse(day).toEpochDay() + JULIAN_DAY_OF_1970, nanos);
    }

    private void write(String element, Object... values) throws IOException {
        fixture.writeForeign(
                folder.resolve(NAME),
                "optional group times (LIST) { repeated group list { optional " + element + "; } }",
                options -> options.withExtraMetaData(notes),
                1,
                (row, i) -> {
                    Group list = row.addGroup("times");
                    Arrays.stream(values).forEach(value -> add(list.addGroup("list"), value));
                });
    }

    private static void add(Group entry, Object value) {
        if (value instanceof NanoTime time) {
            entry.add("v", time);
        } else if (value instanceof Long number) {
            entry.add("v", number.longValue());
        } else {
            entry.add("v", ((Integer) value).intValue());
        }
    }

    private static Schema schema(String type) {
        return Fixture.schema("times list<" + type + ">");
    }

    private void assertReads(String type, Object... values) {
        Schema schema = schema(type);
        List<Object[]> rows = List.<Object[]>of(new Object[] {List.of(values)});
        fixture.assertReads(fixture.files.inspect(NAME, schema), schema.columns(), rows, new Random(1));
    }

    private void assertRefused(String type, String message) {
        assertThatThrownBy(() -> fixture.files.inspect(NAME, schema(type))).hasMessageContainingAll(NAME, message);
    }

    private void assertRefusedIf(boolean legacy, String type, Object... values) {
        if (legacy) {
            assertRefused(type, "Julian calendar");
        } else {
            assertReads(type, values);
        }
    }
}
