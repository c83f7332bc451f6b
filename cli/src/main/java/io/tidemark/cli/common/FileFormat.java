package io.tidemark.cli.common;

import io.tidemark.core.ErrorCode;
import io.tidemark.format.text.MediaType;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** The formats of files, as options and file names spell them. */
public enum FileFormat {
    CSV(MediaType.CSV, ".csv", ".tsv", ".txt"),
    JSONL(MediaType.JSON_LINES, ".jsonl", ".ndjson"),
    JSON(MediaType.JSON, ".json"),
    PARQUET(MediaType.PARQUET, ".parquet", ".parq", ".pq"),
    ARROW(MediaType.ARROW, ".arrows");

    private final MediaType type;
    private final List<String> endings;

    FileFormat(MediaType type, String... endings) {
        this.type = type;
        this.endings = List.of(endings);
    }

    public MediaType type() {
        return type;
    }

    /** Input may have any separator, but output has commas. */
    public static FileFormat ofOutput(String file) {
        if (file.toLowerCase(Locale.ROOT).endsWith(".tsv")) {
            throw ErrorCode.INVALID.error("Cannot write '" + file
                    + "': Tidemark separates values with commas, not tabs. Name it .csv, or add --format csv.");
        }
        return ofName(file);
    }

    public static FileFormat ofName(String file) {
        return Arrays.stream(values())
                .filter(format -> format.endings.stream().anyMatch(file.toLowerCase(Locale.ROOT)::endsWith))
                .findFirst()
                .orElseThrow(() -> ErrorCode.INVALID.error(
                        "Cannot tell the format of '" + file + "' from its name. Add --format csv, jsonl or parquet."));
    }
}
