package io.tidemark.iceberg.transfer;

import io.tidemark.format.parquet.Binding;
import io.tidemark.iceberg.metadata.Description;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/** A table that was written by others, with the field ids that its files use. */
record ForeignTable(Description schema, int lastColumnId, List<File> files, Map<String, String> properties) {
    ForeignTable(Description schema, int lastColumnId, List<File> files) {
        this(schema, lastColumnId, files, Map.of());
    }

    record File(String location, Binding binding, RoaringBitmap deleted) {}
}
