package io.tidemark.engine.columns;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.util.Optional;
import java.util.regex.Pattern;

/** A folder named {@code column=value}. Writers differ in how they spell the value. */
public final class PartitionFolder {
    private static final String HIVE_NULL = "__HIVE_DEFAULT_PARTITION__";
    private static final Pattern STRAY_PERCENT = Pattern.compile("%(?!\\p{XDigit}{2})");
    private static final Pattern DUCKDB_BEFORE_1_5 = Pattern.compile("DuckDB( version v(0|1\\.[0-4])\\..*)?");

    private final String column;

    /** One character for each byte, since a value need not be text. */
    private final String spelling;

    private PartitionFolder(String column, String spelling) {
        this.column = column;
        this.spelling = spelling;
    }

    /** @param inUri whether the name is percent-encoded once more than its writer made it */
    public static Optional<PartitionFolder> of(String name, boolean inUri) {
        if (!name.contains("=") && !name.contains("%")) {
            return Optional.empty();
        }
        String bytes = new String(name.getBytes(UTF_8), ISO_8859_1);
        String stored = inUri ? unescape(bytes) : bytes;
        int equals = stored.indexOf('=');
        return equals <= 0
                ? Optional.empty()
                : Optional.of(
                        new PartitionFolder(text(unescape(stored.substring(0, equals))), stored.substring(equals + 1)));
    }

    public String column() {
        return column;
    }

    /**
     * Empty for null. Throws {@link IllegalArgumentException} if the value cannot be known.
     *
     * @param writer the program that wrote the file, as its footer names it
     */
    Optional<byte[]> value(String writer) {
        if (spelling.equals(HIVE_NULL)) {
            return Optional.empty();
        }
        if (spelling.equals("NULL") && writer.startsWith("DuckDB")) {
            if (DUCKDB_BEFORE_1_5.matcher(writer).matches()) {
                return Optional.empty();
            }
            throw new IllegalArgumentException(
                    "this DuckDB writes NULL for the text, but reads it as null. Rename the" + " folder to " + column
                            + "=" + HIVE_NULL + " for null, or to " + column + "=%4EULL for the text.");
        }
        return Optional.of((escapesNothing(writer) ? spelling : unescape(spelling)).getBytes(ISO_8859_1));
    }

    static boolean escapesNothing(String writer) {
        return writer.startsWith("fastparquet");
    }

    @Override
    public String toString() {
        return column + "=" + text(spelling);
    }

    private static String text(String bytes) {
        return new String(bytes.getBytes(ISO_8859_1), UTF_8);
    }

    /** Hive leaves a plus as it is, and a percent sign that starts no escape. */
    private static String unescape(String bytes) {
        return bytes.indexOf('%') < 0
                ? bytes
                : URLDecoder.decode(
                        STRAY_PERCENT.matcher(bytes).replaceAll("%25").replace("+", "%2B"), ISO_8859_1);
    }
}
