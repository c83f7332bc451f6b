package io.tidemark.format.text;

import io.tidemark.core.ErrorCode;
import io.tidemark.format.schema.Values;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a CSV file does not say about itself.
 */
public record CsvOptions(Charset charset, EmptyRows emptyRows, QuotedEmpty quotedEmpty, Apostrophes apostrophes) {
    private static final Pattern PARAMETER = Pattern.compile(";\\s*([\\w-]+)=\"?([^\";,\\s]*)");

    public static final CsvOptions DEFAULT =
            new CsvOptions(StandardCharsets.UTF_8, EmptyRows.AUTO, QuotedEmpty.AUTO, Apostrophes.AUTO);

    /** What a line with no value in it means. */
    public enum EmptyRows {
        /** Padding if it cannot be a row of this table; an error if it could be either. */
        AUTO,
        SKIP,
        /** A row of nulls. */
        KEEP
    }

    /** What {@code ""} means in a column of text. */
    public enum QuotedEmpty {
        /** Empty text; but an error in a file that quotes everything, and so may have quoted its nulls. */
        AUTO,
        TEXT,
        NULL
    }

    /** What an apostrophe before the start of a formula means. */
    public enum Apostrophes {
        /** An error, since nothing in a file shows whose it is. Output gets the {@link FormulaGuard}. */
        AUTO,
        /** Always text. Output gets no {@link FormulaGuard}. */
        KEEP,
        /** Always the guard, as in Tidemark's own files. */
        REMOVE;

        public static Apostrophes of(boolean rawText, boolean guardedText) {
            if (rawText && guardedText) {
                throw ErrorCode.INVALID.error("Cannot use both raw-text and guarded-text. Choose one.");
            }
            return rawText ? KEEP : guardedText ? REMOVE : AUTO;
        }

        /** The text that a cell stands for. */
        public String read(String cell) {
            if (this == AUTO && FormulaGuard.looksProtected(cell)) {
                throw ErrorCode.INVALID.error(
                        "The apostrophe of \"" + Values.abbreviate(cell) + "\" could be part of the"
                                + " text, or the guard against formulas that Tidemark writes. Give --guarded-text to remove it"
                                + " from rows that came from Tidemark, or --raw-text to keep it (over HTTP, 'text/csv;"
                                + " guarded-text=true').");
            }
            return this == REMOVE ? FormulaGuard.restore(cell) : cell;
        }
    }

    /** Reads the parameters of a header such as {@code text/csv; charset=utf-16; empty-rows=skip; raw-text=true}. */
    public static CsvOptions ofHeader(@Nullable String header) {
        Map<String, String> parameters = new HashMap<>();
        Matcher parameter = PARAMETER.matcher(Objects.requireNonNullElse(header, ""));
        while (parameter.find()) {
            parameters.put(
                    parameter.group(1).toLowerCase(Locale.ROOT),
                    parameter.group(2).toUpperCase(Locale.ROOT));
        }
        try {
            return new CsvOptions(
                    Charset.forName(parameters.getOrDefault("charset", "UTF-8")),
                    EmptyRows.valueOf(parameters.getOrDefault("empty-rows", "AUTO")),
                    QuotedEmpty.valueOf(parameters.getOrDefault("quoted-empty", "AUTO")),
                    Apostrophes.of(
                            "TRUE".equals(parameters.get("raw-text")), "TRUE".equals(parameters.get("guarded-text"))));
        } catch (IllegalArgumentException e) {
            throw ErrorCode.INVALID.error(
                    "Invalid media type '" + header
                            + "'. charset takes a name such as utf-8, empty-rows skip or keep, and quoted-empty text or null.",
                    e);
        }
    }
}
