package io.tidemark.format.schema;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Checks flat values, and converts them to and from text. Nothing is ever rounded to fit, except to a float. */
public final class Values {
    private static final int SHOWN_CHARACTERS = 80;
    private static final int MAX_NUMBER_CHARACTERS = 1_100;

    private static final Pattern UUID_TEXT = Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");
    private static final Pattern FINITE_TEXT =
            Pattern.compile("[+-]?(?:[0-9]++\\.?[0-9]*+|\\.[0-9]++)(?:[eE][+-]?[0-9]++)?");

    private Values() {}

    /** A value to store. */
    public static Object parse(Type type, String text) {
        Object value = parseProbe(type, text);
        check(type, value);
        return type instanceof Type.Decimal decimal ? fit(decimal, (BigDecimal) value) : value;
    }

    /** A value to look up, which may have more digits than the type holds: 1.501 is a fair question for cents. */
    public static Object parseProbe(Type type, String text) {
        if (type.nested()) {
            throw ErrorCode.INVALID.error("Cannot read a " + Types.name(type) + " from plain text. Use JSON.");
        }
        try {
            return type instanceof Type.Primitive primitive ? parsePrimitive(primitive, text) : parseDecimal(text);
        } catch (IllegalArgumentException | DateTimeException e) {
            throw invalid(type, text, "expected " + example(type));
        }
    }

    /** The text that {@link #parse} reads back, unless it is {@link RawText}. Binary is Base64. */
    public static String text(Type type, Object value) {
        if (type.nested()) {
            throw ErrorCode.INVALID.error("Cannot write a " + Types.name(type) + " as plain text. Use JSON.");
        }
        if (value instanceof BigDecimal decimal) {
            return decimal.toPlainString();
        }
        if (value instanceof LocalDateTime time) {
            return DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time);
        }
        return value instanceof byte[] bytes ? Base64.getEncoder().encodeToString(bytes) : value.toString();
    }

    /** Throws {@code invalid} unless a column of this type can hold the value exactly. Looks one level deep. */
    public static void check(Type type, Object value) {
        checkClass(type, value);
        try {
            if (type instanceof Type.Decimal decimal) {
                fit(decimal, (BigDecimal) value);
            } else if (value instanceof LocalDate date) {
                Math.toIntExact(date.toEpochDay());
            } else if (value instanceof LocalDateTime time) {
                Micros.of(time);
            } else if (value instanceof Instant time) {
                Micros.of(time);
            }
        } catch (ArithmeticException e) {
            throw invalid(type, value, "it is out of range, or finer than a microsecond");
        }
    }

    public static void checkClass(Type type, Object value) {
        Class<?> expected = javaClass(type);
        if (!expected.isInstance(value) && !(value instanceof RawText && type == Type.Primitive.STRING)) {
            throw invalid(
                    type,
                    value,
                    "its class must be " + expected.getSimpleName() + ", not "
                            + value.getClass().getSimpleName());
        }
    }

    /** The same number with the type's scale. */
    public static BigDecimal fit(Type.Decimal type, BigDecimal value) {
        // Checked first, because rescaling 1e999999999 would take hours.
        int wholeDigits = type.precision() - type.scale();
        if (value.signum() != 0 && (long) value.precision() - value.scale() > wholeDigits) {
            throw invalid(type, value, "it has more than " + wholeDigits + " digits before the point");
        }
        if (value.scale() == type.scale()) {
            return value;
        }
        BigDecimal shortest = value.stripTrailingZeros();
        if (shortest.scale() > type.scale()) {
            throw invalid(type, value, "it has more than " + type.scale() + " digits after the point");
        }
        return shortest.setScale(type.scale(), RoundingMode.UNNECESSARY);
    }

    /** Refuses half a surrogate pair, which Java would silently turn into a question mark. */
    public static byte[] utf8(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (Character.isSurrogate(text.charAt(i)) && !Character.isSupplementaryCodePoint(text.codePointAt(i++))) {
                throw invalid(Type.Primitive.STRING, text, "character " + i + " is half of a surrogate pair");
            }
        }
        return text.getBytes(StandardCharsets.UTF_8);
    }

    /** A text cut to what an error message shows of it. */
    public static String abbreviate(String text) {
        return text.length() <= SHOWN_CHARACTERS ? text : text.substring(0, SHOWN_CHARACTERS) + "...";
    }

    public static Class<?> javaClass(Type type) {
        if (type instanceof Type.Primitive primitive) {
            return switch (primitive) {
                case STRING -> String.class;
                case LONG -> Long.class;
                case INT -> Integer.class;
                case DOUBLE -> Double.class;
                case FLOAT -> Float.class;
                case BOOLEAN -> Boolean.class;
                case DATE -> LocalDate.class;
                case TIMESTAMP -> LocalDateTime.class;
                case TIMESTAMPTZ -> Instant.class;
                case UUID -> UUID.class;
                case BINARY -> byte[].class;
            };
        }
        return type instanceof Type.Decimal ? BigDecimal.class : type instanceof Type.ListOf ? List.class : Map.class;
    }

    private static Object parsePrimitive(Type.Primitive type, String text) {
        return switch (type) {
            case STRING -> text;
            case LONG -> Long.valueOf(text);
            case INT -> Integer.valueOf(text);
            case DOUBLE -> parseFloating(text, Double::valueOf);
            case FLOAT -> parseFloating(text, Float::valueOf);
            case BOOLEAN -> parseBoolean(text);
            case DATE -> LocalDate.parse(text);
            case TIMESTAMP -> Timestamps.parseLocal(text);
            case TIMESTAMPTZ -> Timestamps.parseInstant(text);
            case UUID -> UUID.fromString(matching(UUID_TEXT, text));
            case BINARY -> Base64.getDecoder().decode(text);
        };
    }

    private static BigDecimal parseDecimal(String text) {
        if (text.length() > MAX_NUMBER_CHARACTERS) {
            throw new NumberFormatException();
        }
        return new BigDecimal(text);
    }

    private static Number parseFloating(String text, Function<String, Number> parser) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "nan", "-nan" -> parser.apply("NaN");
            case "inf", "+inf", "infinity", "+infinity" -> parser.apply("Infinity");
            case "-inf", "-infinity" -> parser.apply("-Infinity");
            default -> {
                Number number = parser.apply(matching(FINITE_TEXT, text));
                if (Double.isInfinite(number.doubleValue())) {
                    throw new NumberFormatException();
                }
                yield number;
            }
        };
    }

    private static Boolean parseBoolean(String text) {
        if (!text.equalsIgnoreCase("true") && !text.equalsIgnoreCase("false")) {
            throw new IllegalArgumentException();
        }
        return Boolean.valueOf(text);
    }

    private static String matching(Pattern pattern, String text) {
        if (!pattern.matcher(text).matches()) {
            throw new IllegalArgumentException();
        }
        return text;
    }

    private static String example(Type type) {
        if (!(type instanceof Type.Primitive primitive)) {
            return "a number such as 12.50";
        }
        return switch (primitive) {
            case STRING -> "text";
            case LONG -> "a whole number from " + Long.MIN_VALUE + " to " + Long.MAX_VALUE;
            case INT -> "a whole number from " + Integer.MIN_VALUE + " to " + Integer.MAX_VALUE;
            case DOUBLE, FLOAT -> "a number within the type's range, NaN, Infinity or -Infinity";
            case BOOLEAN -> "true or false";
            case DATE -> "a date such as 2027-01-31";
            case TIMESTAMP -> "a time with no zone, such as 2027-01-31T09:30:00.25";
            case TIMESTAMPTZ -> "a time with Z or an offset, such as 2027-01-31T09:30:00.25+01:00";
            case UUID -> "32 hex digits in groups of 8-4-4-4-12";
            case BINARY -> "Base64";
        };
    }

    private static TidemarkException invalid(Type type, Object value, String problem) {
        return ErrorCode.INVALID.error(
                "Invalid " + Types.name(type) + " '" + abbreviate(value.toString()) + "': " + problem);
    }

    /** For text that must be a {@link String}. Throws {@link IllegalArgumentException} rather than replace a byte. */
    public static String ofUtf8(byte[] bytes, int start, int length) {
        if (RawText.orString(bytes, start, length) instanceof String text) {
            return text;
        }
        throw new IllegalArgumentException("it is not UTF-8, so its column must be binary");
    }

    /** Equal for equal values, which arrays of bytes are not. */
    public static @Nullable Object comparable(@Nullable Object value) {
        if (value instanceof List<?> list) {
            return list.stream().map(Values::comparable).toList();
        }
        if (value instanceof Map<?, ?> map) {
            Map<@Nullable Object, @Nullable Object> entries = new HashMap<>();
            map.forEach((key, element) -> entries.put(comparable(key), comparable(element)));
            return entries;
        }
        return value instanceof byte[] bytes ? ByteBuffer.wrap(bytes) : value;
    }
}
