package io.tidemark.format.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ReadCache;
import io.tidemark.format.schema.Column;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.store.wrapper.NearStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.api.Binary;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Fetches from pages of megabytes, as Spark, pyarrow and DuckDB write them. */
@Tag("slow")
class LongPagesTest {
    private static final String FILE = "foreign";
    private static final int ROWS = 20_000;
    private static final int VALUE_BYTES = 200;
    private static final int PLAIN_BYTES = Integer.BYTES + VALUE_BYTES;
    private static final int ONE_BLOCK = 80 << 10;
    private static final List<CompressionCodecName> CODECS =
            List.of(CompressionCodecName.UNCOMPRESSED, CompressionCodecName.SNAPPY, CompressionCodecName.ZSTD);

    private final Fixture fixture = new Fixture();
    private final AtomicLong bytesRead = new AtomicLong();
    private final AtomicLong longestRead = new AtomicLong();
    private final List<Object[]> rows = new ArrayList<>();
    private volatile long flippedByte = -1;
    private List<Column> columns;
    private ParquetSource source;

    @TempDir
    Path folder;

    static IntStream seeds() {
        return IntStream.range(0, 24);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void anySeriesOfFetchesGivesTheRowsThatWereWritten(int seed) throws IOException {
        Random random = new Random(seed * 7919L);
        int nullOneIn = seed / 12 == 0 ? Integer.MAX_VALUE : 2 << random.nextInt(8);
        int pageBytes = 300_000 << random.nextInt(5);
        write(
                options -> options.withCompressionCodec(CODECS.get(seed % 3))
                        .withPageWriteChecksumEnabled(seed / 3 % 2 == 0)
                        .withDictionaryEncoding(seed % 5 == 0)
                        .withPageSize(pageBytes),
                row -> random.nextInt(nullOneIn) == 0 ? -1 : random.nextInt(row % 2000 == 7 ? 200_000 : 100),
                seed / 6 % 2 == 0);
        for (int cache = 0; cache < 3; cache++) {
            ParquetReader reader = openCold();
            for (int reach = 1; reach <= 16; reach++) {
                int[] positions = random.ints(1 << random.nextInt(reach % 4 == 0 ? 12 : 3), 0, ROWS * reach / 16)
                        .sorted()
                        .toArray();
                assertFetches(reader, positions);
            }
            assertFetches(reader, 0, ROWS - 1);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"UNCOMPRESSED", "SNAPPY", "ZSTD"})
    void aFirstFetchStopsSoonAfterItsRowAndHoldsLittle(CompressionCodecName codec) throws IOException {
        writeOnePage(codec, false);

        assertThat(costOfText(openCold(), ROWS / 10)).isLessThan(source.size() / 10 + 3 * ONE_BLOCK);
        assertThat(costOfText(openCold(), ROWS - 1)).isLessThan(source.size() + ONE_BLOCK);
        // A small file with no page checksums is read in whole blocks of 4 KiB.
        assertThat(longestRead.get()).isLessThanOrEqualTo((2 << 20) + (4 << 10));
    }

    @ParameterizedTest
    @EnumSource(names = {"UNCOMPRESSED", "SNAPPY"})
    void aLaterFetchReadsOnlyItsBlock(CompressionCodecName codec) throws IOException {
        writeOnePage(codec, true);
        ParquetReader reader = openCold();
        costOfText(reader, 0);

        assertThat(costOfText(reader, ROWS - 5)).isLessThan(ONE_BLOCK);
        assertThat(costOfText(reader, ROWS / 2)).isLessThan(ONE_BLOCK);
    }

    @Test
    void onlyAPageOfIdsDecodesTheDictionary() throws IOException {
        // The empty texts make the dictionary worth its while, until it is full.
        write(
                options -> options.withDictionaryEncoding(true)
                        .withPageWriteChecksumEnabled(true)
                        .withPageRowCountLimit(100),
                row -> row < 100 ? 0 : VALUE_BYTES,
                true);
        flippedByte = 10_000;

        costOfText(openCold(), ROWS - 1);
        assertThatThrownBy(() -> costOfText(openCold(), 0)).hasMessageContaining("does not match its checksum");
    }

    @Test
    void aChunkWithNoOffsetIndexIsCrossedByItsHeaders() throws IOException {
        write(options -> options.withPageSize(400_000), row -> VALUE_BYTES, false);

        assertThat(costOfText(openCold(), ROWS - 1)).isLessThan(450_000);
    }

    @ParameterizedTest
    @EnumSource(names = {"SNAPPY", "ZSTD"})
    void aChecksumStillCoversTheWholePageOnTheFirstFetch(CompressionCodecName codec) throws IOException {
        writeOnePage(codec, true);
        flippedByte = ROWS / 2 * PLAIN_BYTES / 2;

        assertThatThrownBy(() -> costOfText(openCold(), 0))
                .isInstanceOf(DamagedObjectException.class)
                .hasMessageContaining("does not match its checksum");
    }

    @Test
    void aLaterFetchNoticesAChangeInItsBlock() throws IOException {
        writeOnePage(CompressionCodecName.UNCOMPRESSED, true);
        ParquetReader reader = openCold();
        costOfText(reader, 0);
        flippedByte = ROWS / 2 * PLAIN_BYTES + 100;

        assertThatThrownBy(() -> costOfText(reader, ROWS / 2))
                .isInstanceOf(DamagedObjectException.class)
                .hasMessageContaining("have changed");
    }

    @Test
    void withNoChecksumADamagedLengthIsStillNoticed() throws IOException {
        writeOnePage(CompressionCodecName.UNCOMPRESSED, false);
        String bytes = new String(fixture.store.get(FILE), StandardCharsets.ISO_8859_1);
        flippedByte = bytes.indexOf((String) rows.get(100)[0], 50 * PLAIN_BYTES) - Integer.BYTES;

        assertThatThrownBy(() -> costOfText(openCold(), 100)).isInstanceOf(DamagedObjectException.class);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aRangeOfKeysIsThatPartOfAllKeys(int seed) throws IOException {
        Random random = new Random(seed);
        int count = 1 + random.nextInt(4_000);
        ForeignFilesTest.write(fixture, folder, seed, count);
        List<Column> key = fixture.schemaOf(FILE).columns().subList(0, 1 + seed % 3);
        ParquetReader reader = fixture.files.open(fixture.files.inspect(FILE, fixture.schemaOf(FILE)));
        List<String> all = Fixture.keys(reader, key);
        for (int i = 0; i < 20; i++) {
            int from = random.nextInt(count);
            int to = from + 1 + random.nextInt(count - from);
            List<String> part = new ArrayList<>();
            reader.keys(key).run(from, to, batch -> part.addAll(Fixture.hex(batch)));

            assertThat(part).isEqualTo(all.subList(from, to));
        }
    }

    @Test
    void aRangeOfKeysInAFolderLeavesMostEarlierPagesUnread() throws IOException {
        write(
                options -> options.withCompressionCodec(CompressionCodecName.UNCOMPRESSED)
                        .withPageSize(1 << 20),
                row -> 1_000,
                false);
        ParquetReader reader = openCold(NearStore::new);
        List<Column> key = columns.subList(0, 1);
        List<String> all = Fixture.keys(reader, key);
        bytesRead.set(0);

        List<String> last = new ArrayList<>();
        reader.keys(key).run(ROWS - 100, ROWS, batch -> last.addAll(Fixture.hex(batch)));

        assertThat(last).isEqualTo(all.subList(ROWS - 100, ROWS));
        assertThat(bytesRead.get()).isLessThan(source.size() / 2);
    }

    private void writeOnePage(CompressionCodecName codec, boolean checksums) throws IOException {
        write(
                options -> options.withCompressionCodec(codec)
                        .withPageWriteChecksumEnabled(checksums)
                        .withPageSize(64 << 20),
                row -> VALUE_BYTES,
                false);
    }

    /** @param lengths of each row's text; negative for a row of nulls */
    private void write(UnaryOperator<ExampleParquetWriter.Builder> options, IntUnaryOperator lengths, boolean indexed)
            throws IOException {
        Random random = new Random(1);
        fixture.writeForeign(
                folder.resolve(FILE),
                "optional binary text (STRING); optional int64 number; required binary bytes;",
                builder -> options.apply(builder.withDictionaryEncoding(false).withPageRowCountLimit(ROWS)),
                ROWS,
                (group, row) -> {
                    int length = lengths.applyAsInt(row);
                    Object[] values = {null, null, new byte[rows.size() % 2 * 12]};
                    if (length >= 0) {
                        StringBuilder text = new StringBuilder();
                        random.ints(length, 'a', 'p').forEach(text::appendCodePoint);
                        values[0] = text.toString();
                        values[1] = random.nextLong();
                        group.append("text", (String) values[0]).append("number", (Long) values[1]);
                    }
                    random.nextBytes((byte[]) values[2]);
                    group.append("bytes", Binary.fromConstantByteArray((byte[]) values[2]));
                    rows.add(values);
                });
        if (!indexed) {
            ForeignFilesTest.removeOffsetIndexes(fixture, FILE);
        }
        columns = fixture.schemaOf(FILE).columns();
        source = fixture.files.inspect(FILE, fixture.schemaOf(FILE));
    }

    private ParquetReader openCold() {
        return openCold(UnaryOperator.identity());
    }

    private ParquetReader openCold(UnaryOperator<ObjectStore> wrapper) {
        ObjectStore watched = new ForwardingStore(fixture.store) {
            @Override
            public void read(Slice slice, String etag, byte[] target, int targetOffset) {
                bytesRead.addAndGet(slice.length());
                longestRead.accumulateAndGet(slice.length(), Math::max);
                super.read(slice, etag, target, targetOffset);
                long at = flippedByte - slice.offset();
                if (at >= 0 && at < slice.length()) {
                    target[targetOffset + (int) at] ^= 1;
                }
            }
        };
        return new ParquetFiles(wrapper.apply(watched), Fixture.SCHEDULER, new ReadCache(Fixture.SCHEDULER, 16 << 20))
                .open(source);
    }

    private void assertFetches(ParquetReader reader, int... positions) {
        Fixture.assertRows(
                reader.fetch(columns, positions),
                Arrays.stream(positions).mapToObj(rows::get).toList());
    }

    /** Checks one row's text, and returns the bytes read for it. */
    private long costOfText(ParquetReader reader, int row) {
        bytesRead.set(0);
        assertThat(reader.fetch(columns.subList(0, 1), new int[] {row}).get(0)[0])
                .isEqualTo(rows.get(row)[0]);
        return bytesRead.get();
    }
}
