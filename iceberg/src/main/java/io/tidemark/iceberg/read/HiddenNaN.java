package io.tidemark.iceberg.read;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.format.parquet.ParquetSource;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A NaN that a file's statistics hide misleads only a filter on its column, so an appended file is refused for no other read. The same holds for false bounds. */
final class HiddenNaN {
    static final String FALSE_IN_THE_FILTER = "its statistics of a column in the filter leave values out";

    private HiddenNaN() {}

    /** A file has this quirk only if it has no other, and it quotes each such column. */
    static boolean misleadsOnlyFilters(ParquetSource file, String quirk) {
        return quirk.startsWith("the statistics of '")
                && (isOfFalseBounds(quirk) || (!file.outsideStore() && quirk.endsWith("' hide a NaN")));
    }

    static boolean isOfFalseBounds(@Nullable String quirk) {
        return quirk != null && quirk.endsWith(" leave values out");
    }

    static boolean misleads(JsonNode filter, String quirk) {
        return PlanRequest.namesIn(filter)
                .anyMatch(path -> quotes(quirk.toLowerCase(Locale.ROOT), path.toLowerCase(Locale.ROOT)));
    }

    /** A nested field is quoted by its own name. */
    private static boolean quotes(String quirk, String path) {
        return quirk.contains("'" + path + "'")
                || (path.contains(".") && quotes(quirk, path.substring(path.indexOf('.') + 1)));
    }
}
