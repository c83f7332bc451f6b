package io.tidemark.format.schema;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDate;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Seeded types and values that favour the awkward ones. */
public final class RandomValues {
    private static final String[] TEXT = {
        "",
        "\0",
        "\1",
        "\2",
        "a",
        "b",
        ",",
        ":",
        "$",
        "\\",
        " ",
        "null",
        "AB1",
        "\u00e9",
        "\uE000",
        "\uFFFD",
        "\uD840\uDC00"
    };
    private static final long[] LONGS = {
        0, 1, -1, 255, 256, Integer.MAX_VALUE, Integer.MIN_VALUE, Long.MAX_VALUE, Long.MIN_VALUE
    };
    private static final double[] DOUBLES = {
        0.0,
        -0.0,
        5.0,
        -5.0,
        Double.NaN,
        Double.longBitsToDouble(0xFFF8_0000_0000_0001L),
        Double.POSITIVE_INFINITY,
        Double.NEGATIVE_INFINITY,
        Double.MIN_VALUE,
        -Double.MIN_VALUE,
        Double.MAX_VALUE
    };

    private final Random random;

    public RandomValues(Random random) {
        this.random = random;
    }

    /** The first column is flat. */
    public Schema schema(int columns, int depth) {
        return Schemas.create(
                IntStream.range(0, columns)
                        .mapToObj(i -> new ColumnDefinition("c" + i, type(i == 0 ? 0 : depth), random.nextInt(4) == 0))
                        .toList(),
                List.of());
    }

    public String type(int depth) {
        return switch (random.nextInt(depth == 0 ? 6 : 12)) {
            case 0 -> {
                int precision = 1 + random.nextInt(38);
                yield "decimal(" + precision + "," + random.nextInt(precision + 1) + ")";
            }
            case 1 -> "string";
            case 6, 7 -> "list<" + type(depth - 1) + ">";
            case 8 -> "map<" + (random.nextBoolean() ? "string" : "int") + "," + type(depth - 1) + ">";
            case 9, 10 -> "struct<a:" + type(depth - 1) + ",`b c`:" + type(depth - 1) + ">";
            default -> Types.name(Type.Primitive.values()[random.nextInt(Type.Primitive.values().length)]);
        };
    }

    public Object[] row(List<Column> columns) {
        return columns.stream().map(this::value).toArray();
    }

    /** Each column repeats its values and has nulls to a degree of its own, so that every encoding is chosen. */
    public List<Object[]> rows(List<Column> columns, int count) {
        List<Object[]> rows = Stream.generate(() -> row(columns)).limit(count).toList();
        for (int c = 0; c < columns.size(); c++) {
            int style = random.nextInt(6);
            for (int r = 1; r < count; r++) {
                Object[] row = rows.get(r);
                if (style == 0 || (style == 1 && r < count / 2)) {
                    row[c] = rows.get(random.nextInt(Math.min(r, 300)))[c];
                } else if (style == 2 && random.nextInt(40) > 0) {
                    row[c] = rows.get(r - 1)[c];
                } else if (style == 3 && row[c] == null) {
                    row[c] = value(columns.get(c).type());
                }
            }
        }
        return rows;
    }

    public Object value(Column column) {
        return !column.required() && random.nextInt(5) == 0 ? null : value(column.type());
    }

    public Object value(Type type) {
        if (type instanceof Type.Decimal decimal) {
            BigInteger limit = BigInteger.TEN.pow(decimal.precision());
            BigInteger digits = random.nextInt(8) == 0
                    ? limit.subtract(BigInteger.ONE)
                    : new BigInteger(random.nextInt(130), random).mod(limit);
            return new BigDecimal(random.nextBoolean() ? digits : digits.negate(), decimal.scale());
        }
        if (type instanceof Type.ListOf list) {
            return Stream.generate(() -> value(list.element()))
                    .limit(random.nextInt(4))
                    .toList();
        }
        Map<Object, Object> entries = new LinkedHashMap<>();
        if (type instanceof Type.MapOf map) {
            IntStream.range(0, random.nextInt(4)).forEach(i -> entries.put(value(map.key()), value(map.value())));
            return entries;
        }
        if (type instanceof Type.Struct struct) {
            struct.fields().forEach(field -> entries.put(field.name(), value(field)));
            return entries;
        }
        return switch ((Type.Primitive) type) {
            case STRING ->
                Stream.generate(() -> TEXT[random.nextInt(TEXT.length)])
                        .limit(length())
                        .collect(Collectors.joining());
            case LONG -> Long.valueOf(number());
            case INT -> Integer.valueOf((int) number());
            case DOUBLE -> Double.valueOf(real());
            case FLOAT -> Float.valueOf((float) real());
            case BOOLEAN -> Boolean.valueOf(random.nextBoolean());
            case DATE -> LocalDate.ofEpochDay((int) number());
            case TIMESTAMP -> Micros.toDateTime(number());
            case TIMESTAMPTZ -> Micros.toInstant(number());
            case UUID -> new UUID(number(), number());
            case BINARY -> bytes();
        };
    }

    private byte[] bytes() {
        byte[] bytes = new byte[length()];
        for (int i = 0; i < bytes.length; i++) {
            bytes[i] = (byte) (random.nextInt(5) - 2);
        }
        return bytes;
    }

    private int length() {
        return random.nextInt(random.nextInt(200) == 0 ? 3000 : random.nextBoolean() ? 3 : 12);
    }

    private long number() {
        return random.nextInt(4) == 0 ? LONGS[random.nextInt(LONGS.length)] : random.nextLong() >> random.nextInt(64);
    }

    private double real() {
        return random.nextBoolean() ? DOUBLES[random.nextInt(DOUBLES.length)] : random.nextGaussian() * 1000;
    }
}
