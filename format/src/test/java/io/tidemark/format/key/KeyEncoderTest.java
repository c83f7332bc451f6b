package io.tidemark.format.key;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.RandomValues;
import io.tidemark.format.schema.Types;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class KeyEncoderTest {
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
