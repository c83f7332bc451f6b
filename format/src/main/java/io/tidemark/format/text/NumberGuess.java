package io.tidemark.format.text;

import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Types;
import java.math.BigDecimal;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The numeric type that holds each of a column's numbers exactly. */
final class NumberGuess {
    /** A leading zero or a plus sign would not come back. With neither a point nor a sign, 12E5 may be a code. */
    private static final Pattern CELL = Pattern.compile(
            "0|-?[1-9][0-9]*|-?(0|[1-9][0-9]*)\\.[0-9]+([eE][-+]?[0-9]{1,3})?|-?[1-9][eE][-+][0-9]{1,3}");

    private static final Set<String> NOT_FINITE =
            Set.of("NaN", "nan", "Infinity", "-Infinity", "inf", "-inf", "Inf", "-Inf");

    private static final int MAX_CHARACTERS = 400;
    private static final int EXACT_DOUBLE_DIGITS = 15;

    private boolean longs = true;
    private boolean doubles = true;
    private boolean decimals = true;
    private long wholeDigits;
    private int scale;

    private int shortestFraction = Integer.MAX_VALUE;
    private boolean paddedFraction;
    private boolean anyNumber;

    /** A cell is text unless it is spelled as a number, and a long one is more likely an id than an amount. */
    void addCell(String text) {
        decimals = false;
        if ((!longs && !doubles) || addIfNotFinite(text)) {
            return;
        }
        if (text.length() > MAX_CHARACTERS || !CELL.matcher(text).matches()) {
            exclude();
            return;
        }
        boolean plain = text.indexOf('e') < 0 && text.indexOf('E') < 0;
        boolean whole = plain && text.indexOf('.') < 0;
        BigDecimal number = new BigDecimal(text);
        add(number, whole);
        if (!whole && plain) {
            shortestFraction = Math.min(shortestFraction, number.scale());
            paddedFraction |= number.scale() > 1 && text.endsWith("0");
            // Amounts have one width, as 1.10 and 1.20 do. Beside 1.1 or 1.2, the zero of 1.10 may mean something.
            doubles &= !paddedFraction || shortestFraction == scale;
        }
    }

    /** Such a word counts as a number only beside others. */
    boolean addIfNotFinite(String text) {
        boolean notFinite = NOT_FINITE.contains(text);
        longs &= !notFinite;
        decimals &= !notFinite;
        return notFinite;
    }

    /** For a key, in which a double would round two values into one. */
    void excludeDoubles() {
        doubles = false;
    }

    void addJson(String text, boolean whole) {
        anyNumber = true;
        try {
            add(new BigDecimal(text), whole);
        } catch (NumberFormatException notFinite) {
            longs = false;
            decimals = false;
            doubles &= !Character.isDigit(text.charAt(text.length() - 1));
        }
    }

    void exclude() {
        longs = false;
        doubles = false;
        decimals = false;
    }

    /** Null if no type holds them all. */
    @Nullable
    Type type() {
        if (!anyNumber) {
            return null;
        }
        if (longs || doubles) {
            return longs ? Type.Primitive.LONG : Type.Primitive.DOUBLE;
        }
        return decimals && wholeDigits + scale <= Types.MAX_DECIMAL_PRECISION
                ? new Type.Decimal(Types.MAX_DECIMAL_PRECISION, scale)
                : null;
    }

    private void add(BigDecimal number, boolean whole) {
        anyNumber = true;
        longs &= whole && number.unscaledValue().bitLength() < Long.SIZE;
        doubles = doubles && (whole ? number.precision() <= EXACT_DOUBLE_DIGITS : survivesAsDouble(number));
        wholeDigits = Math.max(wholeDigits, (long) number.precision() - number.scale());
        scale = Math.max(scale, number.scale());
    }

    private static boolean survivesAsDouble(BigDecimal number) {
        double nearest = number.doubleValue();
        return Double.isFinite(nearest) && number.compareTo(BigDecimal.valueOf(nearest)) == 0;
    }
}
