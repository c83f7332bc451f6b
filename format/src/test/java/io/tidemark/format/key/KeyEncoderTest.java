package io.tidemark.format.key;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.RandomValues;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Types;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class KeyEncoderTest {
    private static final List<String> TYPES = List.of(
            "timestamp",
            "timestamptz",
            "decimal(4,2)",
            "decimal(18,2)",
            "decimal(38,2)",
            "boolean",
            "int",
            "long",
            "float",
            "double",
            "date",
            "uuid",
            "string",
            "binary");

    static IntStream seeds() {
        return IntStream.range(0, 200);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void keysAndRangesAgreeWithComparingValues(int seed) {
        Random random = new Random(seed * 7919L);
        RandomValues values = new RandomValues(random);
        List<Column> columns = values.schema(1 + seed % 3, 0).columns();
        KeyEncoder encoder = new KeyEncoder(columns);
        List<Object[]> rows = values.rows(columns, 50);
        for (Object[] row : rows) {
            byte[] key = encoder.encode(row);
            assertThat(holds(encoder.isNull(), key)).isEqualTo(row[0] == null);
            for (Object[] other : rows) {
                assertThat(Integer.signum(Arrays.compareUnsigned(key, encoder.encode(other))))
                        .isEqualTo(Integer.signum(Arrays.compare(row, other, KeyEncoderTest::compare)));
                Object[] probe = Arrays.copyOf(other, 1 + random.nextInt(other.length));
                if (Arrays.asList(probe).contains(null)) {
                    assertThat(encoder.equalTo(other)).isEmpty();
                    continue;
                }
                boolean below = Arrays.compare(row, probe, KeyEncoderTest::compare) < 0;
                assertThat(holds(encoder.range(probe, null), key)).isEqualTo(!below);
                assertThat(holds(encoder.range(null, probe), key)).isEqualTo(below && row[0] != null);
                if (columns.size() > 1 || bytes(probe[0]) != null) {
                    assertThat(holds(encoder.prefix(probe), key)).isEqualTo(startsWith(row, probe));
                }
            }
        }
    }

    static Stream<List<String>> pairsAndTriples() {
        return TYPES.stream()
                .flatMap(first -> TYPES.stream()
                        .flatMap(second -> Stream.of(
                                List.of(first, second),
                                List.of(first, second, "binary"),
                                List.of("boolean", first, second))));
    }

    @ParameterizedTest
    @MethodSource("pairsAndTriples")
    void soDoExtremeValuesAndBoundsFinerThanTheirColumns(List<String> types) {
        Random random = new Random(types.hashCode());
        KeyEncoder encoder = encoder(types.toArray(String[]::new));
        List<List<Object>> stored = types.stream().map(KeyEncoderTest::extremes).toList();
        List<List<Object>> asked = types.stream()
                .map(type -> Stream.concat(extremes(type).stream(), tooFine(type).stream())
                        .toList())
                .toList();
        List<Object[]> rows = Stream.generate(() -> stored.stream()
                        .map(values -> random.nextInt(6) == 0 ? null : values.get(random.nextInt(values.size())))
                        .toArray())
                .limit(200)
                .toList();
        List<byte[]> keys = rows.stream().map(encoder::encode).toList();
        List<Object[]> probes = Stream.generate(() -> asked.stream()
                        .limit(1 + random.nextInt(types.size()))
                        .map(values -> values.get(random.nextInt(values.size())))
                        .toArray())
                .limit(100)
                .toList();
        for (Object[] probe : probes) {
            Object[] end = probes.get(random.nextInt(probes.size()));
            KeyRange equal = encoder.leading(probe).orElseThrow();
            KeyRange prefix = encoder.prefix(probe);
            KeyRange from = encoder.range(probe, null);
            KeyRange to = encoder.range(null, probe);
            KeyRange through = new KeyRange(new byte[0], encoder.after(probe));
            KeyRange between = encoder.range(probe, end);
            List<KeyRange> withGaps = encoder.rangeWithGaps(probe, end);
            byte[] whole = probe.length == types.size() ? encoder.equalTo(probe).orElse(null) : null;
            for (int i = 0; i < rows.size(); i++) {
                Object[] row = rows.get(i);
                byte[] key = keys.get(i);
                int order = Arrays.compare(Arrays.copyOf(row, probe.length), probe, KeyEncoderTest::compare);
                boolean inside = order >= 0 && Arrays.compare(row, end, KeyEncoderTest::compare) < 0;
                assertThat(List.of(
                                holds(equal, key),
                                Arrays.equals(whole, key),
                                holds(prefix, key),
                                holds(from, key),
                                holds(to, key),
                                holds(through, key),
                                holds(between, key),
                                withGaps.stream().anyMatch(range -> holds(range, key))))
                        .as(() -> Arrays.deepToString(new Object[] {row, probe, end}))
                        .isEqualTo(List.of(
                                order == 0,
                                order == 0 && probe.length == row.length,
                                startsWith(row, probe),
                                order >= 0,
                                order < 0 && row[0] != null,
                                order <= 0,
                                inside,
                                inside));
            }
        }
    }

    /** Neighbours, and values whose keys begin or end with 00 or FF. */
    private static List<Object> extremes(String type) {
        return switch (type) {
            case "timestamp", "timestamptz" -> times(type, -1000, 0, 1000, 255_000, 256_000);
            case "boolean" -> List.of(false, true);
            case "int" -> List.of(Integer.MIN_VALUE, -1, 0, Integer.MAX_VALUE);
            case "long" -> List.of(Long.MIN_VALUE, -1L, 0L, Long.MAX_VALUE);
            case "float" -> List.of(Float.NEGATIVE_INFINITY, -0f, 0f, Float.MAX_VALUE, Float.NaN);
            case "double" -> List.of(Double.NEGATIVE_INFINITY, -0d, 0d, Double.MAX_VALUE, Double.NaN);
            case "date" -> List.of(LocalDate.of(1, 1, 1), LocalDate.EPOCH, LocalDate.of(9999, 12, 31));
            case "uuid" -> List.of(new UUID(0, 0), new UUID(-1L << 56, 0), new UUID(-1, -1));
            case "string" -> List.of("", "\0", "\0\1", "\1", "a", Character.toString(Character.MAX_CODE_POINT));
            case "binary" ->
                Stream.of("", "00", "0001", "01", "ff", "ff00", "ff".repeat(17), "ff".repeat(40))
                        .<Object>map(HexFormat.of()::parseHex)
                        .toList();
            default -> decimals("-" + greatest(type), "-0.01", "0", "0.01", "2.55", "2.56", greatest(type));
        };
    }

    private static List<Object> tooFine(String type) {
        if (type.startsWith("decimal")) {
            return decimals(
                    "-1e99",
                    "-" + greatest(type) + "1",
                    "-0.001",
                    "0.001",
                    "0.009",
                    "2.555",
                    greatest(type) + "1",
                    "1e99");
        }
        return type.startsWith("timestamp") ? times(type, -1001, -1, 1, 999, 255_500, 256_001) : List.of();
    }

    private static String greatest(String decimal) {
        return "9".repeat(((Type.Decimal) Types.parse(decimal)).precision() - 2) + ".99";
    }

    private static List<Object> decimals(String... texts) {
        return Stream.of(texts).<Object>map(BigDecimal::new).toList();
    }

    private static List<Object> times(String type, int... nanos) {
        return IntStream.of(nanos)
                .mapToObj(Instant.EPOCH::plusNanos)
                .<Object>map(time -> type.equals("timestamp") ? LocalDateTime.ofInstant(time, ZoneOffset.UTC) : time)
                .toList();
    }

    @ParameterizedTest
    @ValueSource(strings = {"uuid", "long", "string", "binary"})
    void aQuestionThatReachesIntoAGapHasAKeyOfIt(String next) {
        KeyEncoder encoder = encoder("timestamptz", next);
        Object[] early = row(Instant.EPOCH.plusNanos(1));
        Object[] late = row(Instant.EPOCH.plusNanos(999));
        Object[] after = row(Instant.EPOCH.plusNanos(1000));
        List<byte[]> gaps = encoder.gapsAfter(encoder.encode(row(Instant.EPOCH, null)));
        Predicate<KeyRange> reaches = range -> gaps.stream().anyMatch(gap -> holds(range, gap));

        assertThat(encoder.leading(early).orElseThrow()).matches(reaches);
        assertThat(encoder.prefix(early)).matches(reaches);
        assertThat(encoder.rangeWithGaps(null, early)).anyMatch(reaches);
        assertThat(encoder.rangeWithGaps(early, null)).anyMatch(reaches);
        assertThat(encoder.rangeWithGaps(early, late)).anyMatch(reaches);
        assertThat(encoder.rangeWithGaps(early, after)).anyMatch(reaches);
        assertThat(encoder.rangeWithGaps(row(Instant.EPOCH, extremes(next).get(2)), null))
                .anyMatch(reaches);
        assertThat(encoder.rangeWithGaps(after, null)).noneMatch(reaches);
        assertThat(encoder.rangeWithGaps(null, row(Instant.EPOCH))).noneMatch(reaches);
        assertThat(encoder.rangeWithGaps(early, row(Instant.EPOCH))).noneMatch(reaches);
    }

    @Test
    void nullEmptyAndSeparatorsAreAllDistinct() {
        KeyEncoder encoder = encoder("string", "string");
        List<Object[]> keys = List.of(
                row(null, null),
                row(null, ""),
                row("", null),
                row("", ""),
                row("null", ""),
                row("a,b", "c"),
                row("a", "b,c"),
                row("a\0", "b"),
                row("a", "\0b"));

        assertThat(keys.stream().map(key -> ByteBuffer.wrap(encoder.encode(key))))
                .doesNotHaveDuplicates();
    }

    @Test
    void aQuestionMayBeMorePreciseThanItsColumn() {
        KeyEncoder cents = encoder("decimal(4,2)");
        byte[] key = cents.encode(decimal("1.50"));
        assertThat(cents.equalTo(decimal("1.500")).orElseThrow()).isEqualTo(key);
        for (String absent : List.of("1.501", "100", "1e999999999", "1e-999999999")) {
            assertThat(cents.equalTo(decimal(absent))).isEmpty();
        }
        assertThat(holds(cents.range(decimal("1.499"), decimal("1.501")), key)).isTrue();
        assertThat(holds(cents.range(decimal("1.501"), null), key)).isFalse();
        assertThat(holds(cents.range(decimal("-1e99"), decimal("1e99")), cents.encode(decimal("-99.99"))))
                .isTrue();

        KeyEncoder times = encoder("timestamptz");
        Instant stored = Instant.parse("1850-01-01T01:02:03.456789Z");
        assertThat(times.equalTo(row(stored.plusNanos(1)))).isEmpty();
        assertThat(holds(times.range(row(stored.minusNanos(1)), row(stored.plusNanos(1))), times.encode(row(stored))))
                .isTrue();
    }

    @Test
    void storedBytesDoNotChange() {
        assertThat(encoder("string", "int", "double", "string").encode(row("a\0", -1, null, "b")))
                .asHexString()
                .isEqualTo("0161010100" + "017FFFFFFF" + "00" + "62");
    }

    private static KeyEncoder encoder(String... types) {
        return new KeyEncoder(Arrays.stream(types)
                .map(type -> new Column(1, "c", Types.parse(type), false))
                .toList());
    }

    private static Object[] row(Object... values) {
        return values;
    }

    private static Object[] decimal(String text) {
        return row(new BigDecimal(text));
    }

    private static boolean holds(KeyRange range, byte[] key) {
        return range.contains(key, 0, key.length);
    }

    private static boolean startsWith(Object[] row, Object[] probe) {
        int last = probe.length - 1;
        byte[] start = bytes(probe[last]);
        if (row[last] == null || Arrays.compare(row, 0, last, probe, 0, last, KeyEncoderTest::compare) != 0) {
            return false;
        }
        return start == null
                ? compare(row[last], probe[last]) == 0
                : HexFormat.of()
                        .formatHex(bytes(row[last]))
                        .startsWith(HexFormat.of().formatHex(start));
    }

    private static byte[] bytes(Object value) {
        return value instanceof String text
                ? text.getBytes(StandardCharsets.UTF_8)
                : value instanceof byte[] bytes ? bytes : null;
    }

    @SuppressWarnings("unchecked")
    private static int compare(Object left, Object right) {
        if (left == null || right == null) {
            return Boolean.compare(left != null, right != null);
        }
        if (left instanceof String text) {
            return Arrays.compare(
                    text.codePoints().toArray(), ((String) right).codePoints().toArray());
        }
        if (left instanceof byte[] bytes) {
            return Arrays.compareUnsigned(bytes, (byte[]) right);
        }
        if (left instanceof Double || left instanceof Float) {
            double a = ((Number) left).doubleValue();
            double b = ((Number) right).doubleValue();
            return a == b ? 0 : Double.compare(a, b);
        }
        return left instanceof UUID
                ? left.toString().compareTo(right.toString())
                : ((Comparable<Object>) left).compareTo(right);
    }
}
