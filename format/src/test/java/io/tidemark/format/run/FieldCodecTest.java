package io.tidemark.format.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.format.key.KeyBuffer;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Covering entries of many kinds come back as they were, and take little more room than their information. */
class FieldCodecTest {
    private static final int ROWS = 20_000;
    private static final Type.Primitive TEXT = Type.Primitive.STRING;

    /** An entry's ordinal, its share of the indexed value and the bytes of each block. */
    private static final double BYTES_BESIDE_THE_VALUE = 2.7;

    private static Arguments kind(String name, Type type, double mostBytes, BiFunction<Random, Integer, Object> value) {
        return Arguments.of(name, type, mostBytes, value);
    }

    static Stream<Arguments> kinds() {
        return Stream.of(
                kind("UUIDs as text", TEXT, 15.5, (random, row) -> version4(random)),
                kind(
                        "the same in capitals",
                        TEXT,
                        15.5,
                        (random, row) -> version4(random).toUpperCase(Locale.ROOT)),
                kind(
                        "UUIDs",
                        Type.Primitive.UUID,
                        16.2,
                        (random, row) -> new UUID(random.nextLong(), random.nextLong())),
                kind(
                        "hex with a rare other letter",
                        TEXT,
                        5,
                        (random, row) -> HexFormat.of().toHexDigits(random.nextInt())
                                + (row % 5000 == 0 ? "g" : "0a".charAt(row % 2))),
                kind("numbered codes", TEXT, 3.2, (random, row) -> "ORD-2027-" + (100_000 + random.nextInt(900_000))),
                kind(
                        "few values",
                        TEXT,
                        0.5,
                        (random, row) -> List.of("", "new", "out for delivery today", "out for delivery toady")
                                .get(random.nextInt(4))),
                kind(
                        "times that come at random, and pause",
                        Type.Primitive.LONG,
                        2.8,
                        (random, row) -> row * 1000L + random.nextInt(100_000) + row / 9000 * 86_400_000_000L),
                kind("a falling counter", Type.Primitive.INT, 0.8, (random, row) -> 1_000_000 - 3 * row),
                kind(
                        "numbers of both signs, and nulls",
                        Type.Primitive.LONG,
                        2.5,
                        (random, row) -> row % 10 == 0 ? null : random.nextInt(60_000) - 30_000L),
                kind("doubles", Type.Primitive.DOUBLE, 8, (random, row) -> random.nextGaussian()),
                kind(
                        "addresses",
                        TEXT,
                        7,
                        (random, row) -> random.nextInt(500) + " " + "Long Winding Mill ".substring(random.nextInt(16))
                                + "Road"),
                kind("bytes", Type.Primitive.BINARY, 3, (random, row) ->
                        new byte[] {(byte) random.nextInt(3), (byte) random.nextInt(), 0, (byte) random.nextInt(4)}));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("kinds")
    void entriesComeBackAndAreSmall(
            String name, Type type, double mostBytes, BiFunction<Random, Integer, Object> value) {
        List<Column> carried =
                List.of(new Column(2, "value", type, false), new Column(3, "last", Type.Primitive.INT, false));
        IndexSpec index = new IndexSpec(
                1, Layout.SORTED, List.of(new Column(1, "key", TEXT, false)), new Included(List.of(), carried));
        Random random = new Random(1);
        List<byte[]> entries = IntStream.range(0, ROWS)
                .mapToObj(row -> {
                    KeyBuffer entry = new KeyBuffer();
                    entry.put(TEXT, "key" + random.nextInt(500), false);
                    entry.put(type, value.apply(random, row), false);
                    entry.put(Type.Primitive.INT, 7, true);
                    return Arrays.copyOf(entry.batch().bytes(), entry.sizeInBytes());
                })
                .toList();
        try (RunFixture fixture = new RunFixture(Layout.SORTED, RunLimits.DEFAULT.with(EntryShape.of(index)))) {
            Run whole = fixture.build(entries.subList(0, ROWS / 2), RunLimits.DEFAULT);
            Run merged =
                    fixture.merge(List.of(whole, fixture.index(List.of(entries.subList(ROWS / 2, ROWS)), true)), 1);
            assertThat(fixture.scan(merged)).isEqualTo(fixture.expectedScan(merged));
            assertPrefixesAreFound(fixture, merged, random);
            assertThat((double) merged.bytes() / ROWS)
                    .isLessThan(BYTES_BESIDE_THE_VALUE + mostBytes)
                    .isLessThan(2.0 * whole.bytes() / ROWS);
        }
    }

    @Test
    void numbersOfAnyWidthSlopeAndNoiseComeBack() {
        Random random = new Random(3);
        NumberCodec writer = new NumberCodec();
        NumberCodec reader = new NumberCodec();
        Set<Byte> forms = new HashSet<>();
        for (int round = 0; round < 3000; round++) {
            int count = 1 + random.nextInt(1 << random.nextInt(13));
            long[] rows = random.longs(count, 0, 1L << random.nextInt(49)).toArray();
            double slope = random.nextGaussian() * Math.pow(2, random.nextInt(70) - 30);
            long noise = 1L << random.nextInt(49);
            long mask = -1L >>> (16 + random.nextInt(48) * random.nextInt(2));
            long[] values = Arrays.stream(rows)
                    .map(row -> ((long) (slope * row) + random.nextLong(noise)) & mask)
                    .toArray();
            Arrays.sort(values, 0, random.nextInt(4) == 0 ? random.nextInt(count) : 0);
            byte[] bytes = new byte[NumberCodec.maxBytes(count)];
            long[] read = new long[count];
            writer.setRows(rows, count);
            reader.setRows(rows, count);

            assertThat(writer.write(values, count, bytes, 0)).isEqualTo(reader.read(bytes, 0, read, count, 0, count));
            assertThat(read).isEqualTo(values);
            int from = random.nextInt(count);
            int to = random.nextInt(from, count + 1);
            long[] part = new long[count];
            assertThat(reader.read(bytes, 0, part, count, from, to))
                    .isEqualTo(reader.read(bytes, 0, read, count, 0, count));
            assertThat(Arrays.equals(part, from, to, values, from, to)).isTrue();
            forms.add(bytes[0]);
        }
        assertThat(forms).hasSize(3);
    }

    @ParameterizedTest
    @EnumSource
    void keysThatDoNotHaveTheShapeComeBackToo(KeyShape keys) {
        Random random = new Random(4);
        try (RunFixture fixture =
                new RunFixture(Layout.SORTED, RunLimits.DEFAULT.with(new EntryShape(List.of(0, 5, 0))))) {
            Run run = fixture.build(keys.keys(random, 3000));
            assertThat(fixture.scan(run)).isEqualTo(fixture.expectedScan(run));
            assertPrefixesAreFound(fixture, run, random);
        }
    }

    @Test
    void oneKeyOfABlockIsDecodedAlone() {
        Random random = new Random(5);
        List<byte[]> keys = Stream.generate(() -> version4(random) + "\0" + random.nextInt(5000))
                .limit(1000)
                .sorted()
                .map(key -> key.getBytes(StandardCharsets.UTF_8))
                .toList();
        List<byte[]> blocks = new ArrayList<>();
        SortedEncoder encoder = new SortedEncoder(
                (bytes, length, entries, floor, last) -> blocks.add(Arrays.copyOf(bytes, length)),
                RunLimits.DEFAULT.with(new EntryShape(List.of(0))),
                true);
        for (int row = 0; row < keys.size(); row++) {
            encoder.key(Arrays.copyOf(keys.get(row), 128), 0, keys.get(row).length);
            encoder.add(new long[] {row}, 0, 1);
        }
        encoder.finish();

        SortedBlock block = new SortedBlock();
        for (int row = 0; row < keys.size(); row++) {
            KeyRange key = KeyRange.exactly(keys.get(row));
            block.decode(
                    blocks.get(0),
                    0,
                    keys.size(),
                    new Cut(key.from(), 0),
                    new Cut(Objects.requireNonNull(key.to()), 0));
            assertThat(Arrays.copyOf(block.ordinals, block.size)).containsExactly(row);
            assertThat(Arrays.copyOf(block.keyBytes, block.keyOffsets[1])).isEqualTo(key.from());
        }
    }

    @Test
    void bitsAreGatheredAndSpreadAsOneByOne() {
        Random random = new Random(2);
        for (int i = 0; i < 10_000; i++) {
            long mask = i < 2 ? -i : random.nextLong() & (i % 2 == 0 ? random.nextLong() : -1L << i);
            long word = random.nextLong();
            long gathered = 0;
            for (int bit = Long.SIZE - 1; bit >= 0; bit--) {
                gathered = (mask >>> bit & 1) == 0 ? gathered : gathered << 1 | (word >>> bit & 1);
            }
            long[] one = new long[1];
            BitGather.gather(new long[] {word}, mask, one, 1);
            assertThat(one).containsExactly(gathered);
            assertThat(BitGather.spread(gathered, mask)).isEqualTo(word & mask);
        }
    }

    private static void assertPrefixesAreFound(RunFixture fixture, Run run, Random random) {
        List<RunFixture.Row> rows = fixture.model(run);
        RunReader reader = fixture.coldReader();
        for (int i = 0; i < 40; i++) {
            byte[] key = rows.get(random.nextInt(rows.size())).key();
            KeyRange range = KeyRange.startingWith(Arrays.copyOf(key, random.nextInt(key.length + 2)));
            assertThat(fixture.find(reader, run, List.of(range)).stream()
                            .sorted()
                            .toList())
                    .isEqualTo(rows.stream()
                            .filter(row -> range.contains(row.key(), 0, row.key().length))
                            .map(RunFixture.Row::address)
                            .sorted()
                            .toList());
        }
    }

    private static String version4(Random random) {
        return new UUID((random.nextLong() & ~0xF000L) | 0x4000L, (random.nextLong() >>> 2) | Long.MIN_VALUE)
                .toString();
    }
}
