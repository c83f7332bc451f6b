package io.tidemark.format.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.format.key.KeyEncoder;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Micros;
import io.tidemark.format.schema.Transform;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Types;
import io.tidemark.format.schema.Values;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.transforms.Transforms;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Iceberg's own transforms are the reference, since its readers rule files out by them. */
class FieldTransformTest {
    private static final long MICROS_PER_HOUR = 3_600_000_000L;
    private static final List<String> LETTERS = List.of("a", "B", " ", "é", "\0", "\uD840\uDC00", "\uFFFD");

    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "int",
                "long",
                "decimal(9,2)",
                "decimal(30,4)",
                "string",
                "boolean",
                "date",
                "timestamp",
                "timestamptz",
                "uuid",
                "binary"
            })
    void itAgreesWithIcebergAndKnowsExactlyWhichKeysAPartitionHolds(String typeName) {
        Column column = new Column(1, "x", Types.parse(typeName), false);
        KeyEncoder encoder = new KeyEncoder(List.of(column));
        for (Transform transform : Stream.of(Transform.values())
                .filter(any -> any.suits(column.type()))
                .toList()) {
            for (int number : transform.takesNumber() ? List.of(1, 3, 16) : List.of(0)) {
                FieldTransform field = new FieldTransform(column, transform, number);
                Function<Object, Object> reference =
                        reference(typeName, transform.word() + (number > 0 ? "[" + number + "]" : ""));
                List<Object> values =
                        Stream.generate(() -> valueOf(column.type())).limit(200).toList();
                List<String> texts = values.stream()
                        .map(value -> field.apply(value).orElseThrow())
                        .toList();
                List<byte[]> keys = values.stream()
                        .map(value -> encoder.encode(new Object[] {value}))
                        .toList();
                for (int i = 0; i < values.size(); i++) {
                    String text = texts.get(i);
                    assertThat(internal(field.valueOf(text)))
                            .as("%s of %s", field, values.get(i))
                            .isEqualTo(reference.apply(internal(values.get(i))));
                    if (transform != Transform.BUCKET) {
                        KeyRange held = field.keysOf(text).orElseThrow();
                        assertThat(keys.stream()
                                        .map(key -> held.contains(key, 0, key.length))
                                        .toList())
                                .as("%s at %s", field, text)
                                .isEqualTo(texts.stream().map(text::equals).toList());
                    }
                }
            }
        }
    }

    @Test
    void aValueThatNoPartitionCanStateHasNone() {
        assertThat(field("int", Transform.TRUNCATE).apply(Integer.MIN_VALUE)).isEmpty();
        assertThat(field("decimal(2,0)", Transform.TRUNCATE).apply(new BigDecimal("-99")))
                .isEmpty();
        assertThat(field("timestamptz", Transform.HOUR).apply(Micros.toInstant(Long.MAX_VALUE)))
                .isEmpty();
        assertThat(field("string", Transform.IDENTITY).apply("x".repeat(257))).isEmpty();
    }

    @Test
    void aPartitionThatPassesTheEndOfItsTypeClaimsNoKeys() {
        FieldTransform tens = field("long", Transform.TRUNCATE);
        FieldTransform years = field("timestamptz", Transform.YEAR);

        assertThat(tens.keysOf(tens.apply(Long.MAX_VALUE).orElseThrow())).isEmpty();
        assertThat(years.keysOf(years.apply(Micros.toInstant(Long.MAX_VALUE)).orElseThrow()))
                .isEmpty();
    }

    @Test
    void aDecimalHasTheBucketOfItsColumnsScale() {
        FieldTransform buckets = field("decimal(9,2)", Transform.BUCKET);

        assertThat(buckets.apply(new BigDecimal("14.2"))).isEqualTo(buckets.apply(new BigDecimal("14.20")));
    }

    private static FieldTransform field(String type, Transform transform) {
        return new FieldTransform(new Column(1, "x", Types.parse(type), false), transform, 10);
    }

    @SuppressWarnings("unchecked")
    private static Function<Object, Object> reference(String type, String transform) {
        return (Function<Object, Object>)
                Transforms.fromString(transform).bind(org.apache.iceberg.types.Types.fromPrimitiveString(type));
    }

    private Object valueOf(Type type) {
        long small = random.nextInt(-40, 40);
        if (type instanceof Type.Decimal decimal) {
            return new BigDecimal(
                    BigInteger.valueOf(random.nextBoolean() ? small : random.nextInt(-999_999, 999_999)),
                    decimal.scale());
        }
        // Many lie at either end of an hour.
        long micros = (random.nextBoolean() ? small : random.nextInt(-40_000, 600_000)) * MICROS_PER_HOUR
                + (random.nextBoolean() ? random.nextInt(-1, 2) : random.nextLong(MICROS_PER_HOUR));
        return switch ((Type.Primitive) type) {
            case INT -> (Object) (random.nextBoolean() ? (int) small : random.nextInt());
            case LONG -> (Object) (random.nextBoolean() ? small : random.nextLong());
            case BOOLEAN -> random.nextBoolean();
            case DATE -> LocalDate.ofEpochDay(random.nextInt(-800, 800));
            case TIMESTAMP -> Micros.toDateTime(micros);
            case TIMESTAMPTZ -> Micros.toInstant(micros);
            case UUID -> new UUID(random.nextLong(), random.nextLong());
            case BINARY -> Values.utf8(text());
            default -> text();
        };
    }

    private String text() {
        return random.ints(random.nextInt(6), 0, LETTERS.size())
                .mapToObj(LETTERS::get)
                .collect(Collectors.joining());
    }

    private static Object internal(Object value) {
        if (value instanceof LocalDate day) {
            return (int) day.toEpochDay();
        }
        if (value instanceof LocalDateTime time) {
            return Micros.of(time);
        }
        if (value instanceof Instant time) {
            return Micros.of(time);
        }
        return value instanceof byte[] bytes ? ByteBuffer.wrap(bytes) : value;
    }
}
