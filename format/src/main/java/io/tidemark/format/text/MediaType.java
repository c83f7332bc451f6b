package io.tidemark.format.text;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The forms in which rows come and go. */
public enum MediaType {
    JSON("application/json"),
    JSON_LINES(
            "application/x-ndjson",
            "application/jsonl",
            "application/jsonlines",
            "application/x-jsonlines",
            "application/ndjson"),
    CSV("text/csv", "text/tab-separated-values"),
    PARQUET("application/vnd.apache.parquet", "application/x-parquet"),
    /** Only for replies. */
    ARROW("application/vnd.apache.arrow.stream");

    /** Asks for rows that keep the bytes of text which is not UTF-8. Earlier releases pass the parameter over. */
    public static final String EXACT_JSON = "application/json;exact-text=true";

    /** The header by which a reply says that it is {@link #EXACT_JSON}. */
    public static final String EXACT_HEADER = "Tidemark-Exact-Text";

    private final List<String> names;

    MediaType(String... names) {
        this.names = List.of(names);
    }

    public String contentType() {
        return this == CSV ? names.get(0) + "; charset=utf-8" : names.get(0);
    }

    /** The type that a header names, whatever its parameters. */
    public static Optional<MediaType> find(String header) {
        String name = header.split(";", 2)[0].strip().toLowerCase(Locale.ROOT);
        return Arrays.stream(values()).filter(type -> type.names.contains(name)).findFirst();
    }

    public static TidemarkException arrowAsInput() {
        return ErrorCode.INVALID.error("Cannot take rows as Arrow. Use Parquet, CSV or JSON Lines.");
    }

    public static MediaType ofContentType(@Nullable String header) {
        return find(Objects.requireNonNullElse(header, ""))
                .orElseThrow(() -> ErrorCode.INVALID.error("Invalid Content-Type '" + header
                        + "'. Use application/vnd.apache.parquet, text/csv or application/x-ndjson."));
    }
}
