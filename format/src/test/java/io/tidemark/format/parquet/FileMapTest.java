package io.tidemark.format.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Heap;
import io.tidemark.core.ReadCache;
import io.tidemark.core.ReadRoom;
import io.tidemark.core.Scheduler;
import io.tidemark.format.schema.Column;
import io.tidemark.store.Excerpt;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.wrapper.ForwardingStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.api.Binary;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Fetches by stored maps, from files that parquet-java wrote. */
@Tag("slow")
class FileMapTest {
    private static final String FILE = "foreign";
    private static final String MAP = "map";
    private static final List<CompressionCodecName> CODECS = List.of(
            CompressionCodecName.UNCOMPRESSED,
            CompressionCodecName.SNAPPY,
            CompressionCodecName.ZSTD,
            CompressionCodecName.SNAPPY,
            CompressionCodecName.GZIP);

    private final Fixture fixture = new Fixture();
    private final List<Slice> reads = new CopyOnWriteArrayList<>();
    private final List<List<Slice>> rounds = new CopyOnWriteArrayList<>();
    private volatile long flippedByte = -1;
    private List<Column> columns;
    private ParquetSource source;

    @TempDir
    Path folder;

    static IntStream seeds() {
        return IntStream.range(0, 20);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void anyRowsOfLongPagesAreThoseOfAScan(int seed) throws IOException {
        Random random = new Random(seed * 7919L);
        int nullOneIn = seed % 2 == 0 ? Integer.MAX_VALUE : 2 << random.nextInt(8);
        fixture.writeForeign(
                folder.resolve(FILE),
                "optional binary text (STRING); optional int64 number; optional binary noise; optional group place { optional binary inner; }",
                options -> options.withCompressionCodec(CODECS.get(seed % 5))
                        .withPageWriteChecksumEnabled(random.nextBoolean())
                        .withDictionaryEncoding(seed % 3 == 0)
                        .withPageSize(100_000 << random.nextInt(6)),
                8_000,
                (group, row) -> {
                    if (random.nextInt(nullOneIn) > 0) {
                        int length = random.nextInt(row % 2000 == 7 ? 200_000 : 200);
                        group.append(
                                        "text",
                                        Integer.toString(random.nextInt(row < 3000 ? 9 : 1 << 30))
                                                .repeat(length / 9))
                                .append("number", random.nextLong())
                                .append(
                                        "noise",
                                        row / 700 % 3 == 1
                                                ? Binary.fromString("same".repeat(length / 9))
                                                : noise(random, length));
                        group.addGroup("place").append("inner", noise(random, 20));
                    }
                });
        assertFetchesLikeAScan(random);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void anyRowsOfEveryTypeAndEncodingAreThoseOfAScan(int seed) throws IOException {
        Random random = new Random(seed);
        ForeignFilesTest.write(fixture, folder, seed, 1 + random.nextInt(3_000));
        assertFetchesLikeAScan(random);
    }

    @ParameterizedTest
    @CsvSource({"SNAPPY, true, 500000", "SNAPPY, false, 500000", "UNCOMPRESSED, false, 500000", "ZSTD, true, 4000000"})
    void aColdWideRowTakesOneRoundAfterItsFooterAndMap(CompressionCodecName codec, boolean indexed, long mostBytes)
            throws IOException {
        writeWide(codec, 24);
        if (!indexed) {
            ForeignFilesTest.removeOffsetIndexes(fixture, FILE);
        }
        map();
        Fixture.assertRows(fetchCold(300), fixture.files.fetch(source, columns, new int[] {300}));

        // A round is what one call names before any of it has come.
        assertThat(rounds).hasSize(2);
        assertThat(rounds.get(0)).hasSize(1);
        assertThat(reads)
                .hasSize(1 + 24)
                .containsExactlyInAnyOrderElementsOf(
                        rounds.stream().flatMap(List::stream).toList());
        assertThat(reads.stream().mapToLong(Slice::length).sum() + fixture.store.get(MAP).length)
                .isLessThan(mostBytes);
    }

    @Test
    void aChangedByteIsNoticedWithNoPageChecksumAndNoDigest() throws IOException {
        writeWide(CompressionCodecName.SNAPPY, 1);
        map();
        source = new ParquetSource(
                FILE,
                source.size(),
                source.etag(),
                source.footerLength(),
                source.footerChecksum(),
                source.rows(),
                source.binding());
        fetchCold(2000);
        flippedByte = reads.get(reads.size() - 1).offset() + 100;
        assertThatThrownBy(() -> fetchCold(2000))
                .isInstanceOf(DamagedObjectException.class)
                .hasMessageContaining("have changed");
    }

    @ParameterizedTest
    @ValueSource(strings = {"lost", "damaged", "of another file"})
    void aMapThatCannotBeTrustedIsNotUsed(String fault) throws IOException {
        writeWide(CompressionCodecName.SNAPPY, 1);
        map();
        byte[] map = fixture.store.get(MAP).clone();
        fixture.store.delete(List.of(MAP));
        if (fault.equals("damaged")) {
            map[map.length / 2] ^= 1;
            fixture.store.put(MAP, map);
        } else if (!fault.equals("lost")) {
            writeWide(CompressionCodecName.UNCOMPRESSED, 1);
            source = fixture.files.inspect(FILE, fixture.schemaOf(FILE));
            fixture.store.put(MAP, map);
        }
        assertThat(fixture.withEmptyCache().maps().find(source, MAP)).isEmpty();
        Fixture.assertRows(fetchCold(2000), fixture.files.fetch(source, columns, new int[] {2000}));
        fixture.files.storeMap(source, MAP);
        assertThat(fixture.withEmptyCache().maps().find(source, MAP)).isPresent();
    }

    private void assertFetchesLikeAScan(Random random) {
        map();
        List<Object[]> all = Fixture.scan(fixture.files.open(source), columns);
        assertThat(fixture.withEmptyCache().maps().find(source, MAP)).isPresent();
        for (int count : new int[] {1, 1, 3, 50, 4 * all.size()}) {
            int[] positions = random.ints(count, 0, all.size()).sorted().toArray();
            Fixture.assertRows(
                    fetchCold(positions),
                    Arrays.stream(positions).mapToObj(all::get).toList());
        }
    }

    private void writeWide(CompressionCodecName codec, int count) throws IOException {
        Random random = new Random(1);
        fixture.writeForeign(
                folder.resolve(FILE),
                IntStream.range(0, count)
                        .mapToObj(i -> "optional binary c" + i + ";")
                        .collect(Collectors.joining()),
                options -> options.withCompressionCodec(codec)
                        .withPageWriteChecksumEnabled(false)
                        .withDictionaryEncoding(false),
                4_000,
                (group, row) -> IntStream.range(0, count)
                        .forEach(i -> group.append("c" + i, noise(random, 150 + random.nextInt(100)))));
    }

    private static Binary noise(Random random, int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return Binary.fromConstantByteArray(bytes);
    }

    private void map() {
        columns = fixture.schemaOf(FILE).columns();
        source = fixture.files.inspect(FILE, fixture.schemaOf(FILE));
        fixture.files.storeMap(source, MAP);
    }

    private List<Object[]> fetchCold(int... positions) {
        ObjectStore watched = new ForwardingStore(fixture.store) {
            @Override
            public List<ByteBuffer> readParts(Excerpt excerpt, Scheduler scheduler) {
                rounds.add(excerpt.parts());
                return super.readParts(excerpt, scheduler);
            }

            @Override
            public void read(Slice slice, String etag, byte[] target, int targetOffset) {
                reads.add(slice);
                super.read(slice, etag, target, targetOffset);
                long at = flippedByte - slice.offset();
                if (at >= 0 && at < slice.length()) {
                    target[targetOffset + (int) at] ^= 1;
                }
            }
        };
        return new ParquetFiles(watched, Fixture.SCHEDULER, new ReadCache(Fixture.SCHEDULER, 16 << 20))
                .fetch(source, MAP, columns, positions, ReadRoom.holding(new Heap(1L << 30), 0));
    }
}
