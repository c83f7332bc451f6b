package io.tidemark.format.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.ReadCache;
import io.tidemark.format.parquet.footer.FileField;
import io.tidemark.format.run.EntryDecoder;
import io.tidemark.format.run.Included;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.store.wrapper.CountingStore;
import io.tidemark.store.wrapper.RequestKind;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.JulianFields;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.NanoTime;
import org.apache.parquet.io.api.Binary;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A take-in reads footers. What only the pages show is left to whoever reads them. */
class TakeInTest {
    private static final String NAME = "a.parquet";
    private static final String FIELDS = "optional int64 id; optional binary text (STRING); optional int96 at;";
    private static final Schema SCHEMA = Fixture.schema("id long required", "text string", "at timestamptz");
    private static final int ROW_BYTES = 4000;
    private static final int ROWS_OF_A_LARGE_FILE = 1100;
    private static final NanoTime ORDINARY = time(2027, 0);

    private final Fixture fixture = new Fixture();
    private final CountingStore counted = new CountingStore(fixture.store);
    private final ReadCache cache = new ReadCache(Fixture.SCHEDULER, 16 << 20);

    @TempDir
    Path folder;

    @Test
    void aLargeFileTakesOneReadHoweverOftenItIsAskedAbout() throws IOException {
        writeLarge(ORDINARY);
        ParquetFiles files = takingIn();

        files.outlineOf(NAME);
        files.fieldsOf(NAME);
        ParquetSource source = files.inspect(NAME, SCHEMA);

        assertThat(counted.count(RequestKind.STAT).requests()).isEqualTo(1);
        assertThat(counted.count(RequestKind.READ)).isEqualTo(new CountingStore.Count(1, 32 << 10, 0));
        assertThat(source).isEqualTo(takingIn().inspect(NAME, SCHEMA));
    }

    @Test
    void smallFilesShareOneAllowance() throws IOException {
        write(250, row -> row.append("id", 1L).append("at", ORDINARY), Map.of());
        ParquetFiles files = takingIn();
        int count = 20;
        for (int i = 0; i < count; i++) {
            fixture.store.put("copy-" + i, fixture.store.get(NAME));
            files.outlineOf("copy-" + i);
            files.inspect("copy-" + i, SCHEMA);
        }

        assertThat(counted.count(RequestKind.READ).requests()).isEqualTo(count);
        assertThat(counted.count(RequestKind.READ).bytes()).isBetween(3L << 20, (4L << 20) + count * (32 << 10));
    }

    @Test
    void filesThatFillOtherColumnsKeepNoFieldsOfTheirOwn() throws IOException {
        ParquetFiles files = takingIn();
        fixture.writeForeign(folder.resolve("a"), FIELDS, options -> options, 1, (row, i) -> row.append("id", 1L));
        fixture.writeForeign(folder.resolve("b"), FIELDS, options -> options, 1, (row, i) -> row.append("text", "x"));
        fixture.writeForeign(folder.resolve("c"), "optional int64 id;", options -> options, 1, (row, i) -> {});
        FileOutline first = files.outlineOf("a");
        FileOutline second = files.outlineOf("b");

        assertThat(first.filledFields().map(FileField::name)).containsExactly("id");
        assertThat(second.filledFields().map(FileField::name)).containsExactly("text");
        assertThat(second.fields()).isSameAs(first.fields());
        assertThat(files.outlineOf("c").fields().get(0)).isSameAs(first.fields().get(0));
    }

    @Test
    void aFollowedFileBeyondTheAllowanceIsNotReadWhole() throws IOException {
        write(50, row -> row.append("at", time(2027, 1)), Map.of());

        new ParquetFiles(counted, Fixture.SCHEDULER, cache).inspectFooter(NAME, SCHEMA, fields -> Binding.BY_NAME);

        assertThat(counted.count(RequestKind.READ)).isEqualTo(new CountingStore.Count(1, 32 << 10, 0));
    }

    @Test
    void aFollowedFileWithinTheAllowanceGetsItsDigestAndNoCheck() throws IOException {
        write(50, row -> row.append("at", time(2027, 1)), Map.of());

        assertThat(takingIn()
                        .inspectFooter(NAME, SCHEMA, fields -> Binding.BY_NAME)
                        .digest())
                .isNotNull();
        assertThat(counted.count(RequestKind.READ).requests()).isEqualTo(1);
    }

    @Test
    void whatStatisticsShowIsStillRefusedAfterASurvey() throws IOException {
        write(ROWS_OF_A_LARGE_FILE, row -> {}, Map.of());
        assertRefusedAfterASurvey(SCHEMA, "'id' has nulls");

        write(ROWS_OF_A_LARGE_FILE, row -> row.append("id", Long.MAX_VALUE), Map.of());
        assertRefusedAfterASurvey(Fixture.schema("id int", "text string", "at timestamptz"), "does not fit int");
    }

    @Test
    void nanosecondsOfInt96AreCutInRowsAndKeys() throws IOException {
        writeLarge(ORDINARY);
        List<Column> time = SCHEMA.columns().subList(2, 3);
        var keys = Fixture.keys(fixture.files.open(takingIn().inspect(NAME, SCHEMA)), time);
        writeLarge(time(2027, 999));
        ParquetReader reader = fixture.files.open(takingIn().inspect(NAME, SCHEMA));

        assertThat(Fixture.keys(reader, time)).usingRecursiveComparison().isEqualTo(keys);
        assertThat(reader.fetch(time, new int[] {5}).get(0)).containsExactly(Instant.parse("2027-01-31T00:00:00Z"));
    }

    @Test
    void aReadForAnEngineThatRoundsFailsOnNanoseconds() throws IOException {
        writeLarge(time(2027, 999));
        ParquetSource file = takingIn().inspect(NAME, SCHEMA);
        ParquetReader reader =
                fixture.files.open(file.withBinding(file.binding().checkingTimes()));

        assertThatThrownBy(() -> reader.fetch(SCHEMA.columns(), new int[] {5}))
                .hasMessageContaining("finer than a microsecond");
    }

    @Test
    void nanosecondsInAKeyAreRefusedInAFileOfAnySize() throws IOException {
        Schema keyed = new Schema(
                Fixture.schema("id long", "text string", "at timestamptz required")
                        .columns(),
                List.of(3));
        writeLarge(ORDINARY);
        assertThat(takingIn().inspect(NAME, keyed).rows()).isEqualTo(ROWS_OF_A_LARGE_FILE);

        writeLarge(time(2027, 1));
        assertRefusedAfterASurvey(keyed, "finer than a microsecond");
    }

    @Test
    void anEntryThatCarriesAnUnreadableValueFailsOnlyWhenThatIsAskedFor() throws IOException {
        AtomicLong ids = new AtomicLong();
        write(
                ROWS_OF_A_LARGE_FILE,
                row -> row.append("at", ids.get() == 7 ? time(1500, 0) : ORDINARY)
                        .append("id", ids.getAndIncrement()),
                Map.of("org.apache.spark.version", "2.4.8"));
        ParquetReader reader = fixture.files.open(takingIn().inspect(NAME, SCHEMA));
        Column id = SCHEMA.columns().get(0);
        Column at = SCHEMA.columns().get(2);

        for (List<Column> carried : List.of(List.of(id, at), List.of(at, id))) {
            IndexSpec index = new IndexSpec(
                    1, Layout.SORTED, List.of(SCHEMA.columns().get(1)), Included.of(List.of(), carried, List.of()));
            List<byte[]> entries = new ArrayList<>();
            index.entries(reader)
                    .forEach((row, bytes, start, end) -> entries.add(Arrays.copyOfRange(bytes, start, end)));
            EntryDecoder ofTime = new EntryDecoder(index, List.of(at));

            assertThat(new EntryDecoder(index, List.of(id)).decode(entries.get(7)))
                    .containsExactly(7L);
            assertThat(ofTime.decode(entries.get(8))).containsExactly(Instant.parse("2027-01-31T00:00:00Z"));
            assertThatThrownBy(() -> ofTime.decode(entries.get(7))).hasMessageContaining("'at'");
        }
    }

    @Test
    void aJulianTimeFailsOnlyTheReadsOfItsColumn() throws IOException {
        write(
                ROWS_OF_A_LARGE_FILE,
                row -> row.append("id", 1L).append("at", time(1500, 0)),
                Map.of("org.apache.spark.version", "2.4.8"));
        assertFailsOnlyItsColumn("Julian");
    }

    @Test
    void aBrokenPageFailsOnlyTheReadsOfItsColumnAndGetsNoDigest() throws IOException {
        writeLarge(ORDINARY);
        byte[] bytes = fixture.store.get(NAME);
        bytes[bytes.length / 2] ^= 1;
        fixture.store.put(NAME, bytes);
        ParquetSource source = takingIn().inspect(NAME, SCHEMA);
        ParquetReader reader = fixture.files.open(source);

        assertThat(Fixture.keys(reader, SCHEMA.columns().subList(0, 1))).hasSize(ROWS_OF_A_LARGE_FILE);
        assertThatThrownBy(() -> Fixture.scan(reader, SCHEMA.columns())).hasMessageContainingAll(NAME, "'text'");
        assertThatThrownBy(() -> fixture.files.firstSums(source)).hasMessageContainingAll(NAME, "checksum");
    }

    @Test
    void aTimeThatArrowWouldMisreadIsFoundWhenTheFileIsHandedOut() throws IOException {
        MisreadFiles misread = new MisreadFiles(fixture.files, Fixture.SCHEDULER, cache);
        for (int year : List.of(9999, 2027)) {
            writeLarge(time(year, 0));
            ParquetSource source = takingIn().inspect(NAME, SCHEMA);
            assertThat(misread.among(Stream.of(source), SCHEMA)).hasSize(year == 9999 ? 1 : 0);
        }
    }

    @Test
    void aBrokenPageStopsNoScanOnceItsRowsAreDead() throws IOException {
        fixture.writeForeign(
                folder.resolve(NAME),
                FIELDS,
                options -> options.withDictionaryEncoding(false)
                        .withPageRowCountLimit(100)
                        .withMinRowCountForPageSizeCheck(1),
                ROWS_OF_A_LARGE_FILE,
                (row, i) -> row.append("id", (long) i).append("text", "<" + i + ">" + "x".repeat(ROW_BYTES)));
        byte[] bytes = fixture.store.get(NAME).clone();
        String searchable = new String(bytes, StandardCharsets.ISO_8859_1);
        List.of("<50>", "<550>", "<1050>").forEach(text -> bytes[searchable.indexOf(text)] ^= 1);
        fixture.store.put(NAME, bytes);
        ParquetReader reader = fixture.files.open(takingIn().inspect(NAME, SCHEMA));
        IntPredicate dead = row -> row < 100 || row % 7 == 0 || (row >= 480 && row < 630) || row >= 1000;

        List<String> live = new ArrayList<>();
        reader.rowsSkipping(SCHEMA.columns(), dead).forEachRemaining(row -> {
            if (row.length > 0) {
                live.add(row[0] + ((String) row[1]).replace("x", ""));
            }
        });

        assertThat(live)
                .isEqualTo(IntStream.range(0, ROWS_OF_A_LARGE_FILE)
                        .filter(dead.negate())
                        .mapToObj(i -> i + "<" + i + ">")
                        .toList());
        assertThatThrownBy(() -> reader.rowsSkipping(SCHEMA.columns(), dead.and(row -> row != 599))
                        .forEachRemaining(row -> {}))
                .hasMessageContainingAll(NAME, "checksum");
    }

    private void assertRefusedAfterASurvey(Schema schema, String problem) {
        ParquetFiles files = takingIn();
        files.outlineOf(NAME);
        assertThatThrownBy(() -> files.inspect(NAME, schema)).hasMessageContainingAll(NAME, problem);
    }

    private void assertFailsOnlyItsColumn(String problem) {
        ParquetFiles files = takingIn();
        files.outlineOf(NAME);
        ParquetReader reader = fixture.files.open(files.inspect(NAME, SCHEMA));
        List<Column> others = SCHEMA.columns().subList(0, 2);
        List<Column> time = SCHEMA.columns().subList(2, 3);

        assertThat(Fixture.scan(reader, others)).hasSize(ROWS_OF_A_LARGE_FILE);
        assertThat(Fixture.keys(reader, others)).hasSize(ROWS_OF_A_LARGE_FILE);
        assertThatThrownBy(() -> Fixture.scan(reader, time)).hasMessageContainingAll(NAME, problem);
        assertThatThrownBy(() -> Fixture.keys(reader, time)).hasMessageContainingAll(NAME, problem);
        assertThatThrownBy(() -> reader.fetch(time, new int[] {5})).hasMessageContainingAll(NAME, problem);
    }

    private ParquetFiles takingIn() {
        return new ParquetFiles(TakeIn.of(counted), Fixture.SCHEDULER, cache);
    }

    private static NanoTime time(int year, long nanos) {
        return new NanoTime((int) LocalDate.of(year, 1, 31).getLong(JulianFields.JULIAN_DAY), nanos);
    }

    private void writeLarge(NanoTime time) throws IOException {
        write(ROWS_OF_A_LARGE_FILE, row -> row.append("id", 1L).append("at", time), Map.of());
    }

    private void write(int rows, Consumer<Group> fill, Map<String, String> notes) throws IOException {
        Random random = new Random(1);
        fixture.writeForeign(
                folder.resolve(NAME), FIELDS, options -> options.withExtraMetaData(notes), rows, (row, i) -> {
                    byte[] noise = new byte[ROW_BYTES];
                    random.nextBytes(noise);
                    fill.accept(row.append(
                            "text",
                            Binary.fromString(
                                    Base64.getEncoder().encodeToString(noise).substring(0, ROW_BYTES))));
                });
    }
}
