package io.tidemark.iceberg.transfer;

import io.tidemark.engine.columns.DurationUnits;
import io.tidemark.format.parquet.Binding;
import io.tidemark.iceberg.metadata.Description;
import io.tidemark.iceberg.metadata.ServedProperties;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/** A table that was written by others, with the field ids that its files use. */
record ForeignTable(Description schema, int lastColumnId, List<File> files, Map<String, String> properties) {
    ForeignTable(Description schema, int lastColumnId, List<File> files) {
        this(schema, lastColumnId, files, Map.of());
    }

    /** Whether an export keeps this property of ours and an import takes it, since later writes mean something else without it. */
    static boolean isRuleOfItsRows(String property) {
        return property.equals(ServedProperties.KEY)
                || property.equals(ServedProperties.LATEST_BY)
                || property.startsWith(DurationUnits.PREFIX);
    }

    record File(String location, Binding binding, RoaringBitmap deleted) {}
}
