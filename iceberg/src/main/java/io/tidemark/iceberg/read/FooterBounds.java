package io.tidemark.iceberg.read;

import io.tidemark.core.CacheKey;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Storage;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.key.KeyReader;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.RawText;
import io.tidemark.iceberg.metadata.IcebergSchemas;
import io.tidemark.iceberg.metadata.IcebergView;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.types.Conversions;
import org.jspecify.annotations.Nullable;

/** Gives a manifest's entry the bounds that its file's footer has, so that a reader can pass over the file. */
record FooterBounds(Storage context, IcebergView view) {
    private static final long BYTES_PER_RANGE = 160;

    private record Key(ParquetSource origin, List<Column> columns) implements CacheKey {}

    DataFile addTo(DataFile entry, ParquetSource file) {
        Map<Integer, ByteBuffer> lower = new TreeMap<>();
        Map<Integer, ByteBuffer> upper = new TreeMap<>();
        rangesOf(file).forEach((id, range) -> {
            if (boundOf(id, range.from()) instanceof ByteBuffer least
                    && boundOf(id, range.to()) instanceof ByteBuffer greatest) {
                lower.put(id, least);
                upper.put(id, greatest);
            }
        });
        return DataFiles.builder(view.spec(entry.specId()))
                .copy(entry)
                .withMetrics(new Metrics(entry.recordCount(), null, null, null, null, lower, upper))
                .build();
    }

    private Map<Integer, KeyRange> rangesOf(ParquetSource file) {
        List<Column> columns = view.schema().columns().stream()
                .filter(column -> !column.type().nested() && !view.inPaths(column))
                .toList();
        try {
            return context.cache()
                    .get(
                            new Key(file, columns),
                            () -> context.parquet().bounds(file, columns),
                            ranges -> BYTES_PER_RANGE * ranges.size());
        } catch (TidemarkException unreadable) {
            // A load also serves writers, and the entry is right with no bounds.
            return Map.of();
        }
    }

    /** A range ends at its greatest key with a byte added, which a number ignores and which makes text a little greater. */
    private @Nullable ByteBuffer boundOf(int id, byte @Nullable [] key) {
        Object value = key == null
                ? null
                : new KeyReader(key, 0).next(view.schema().column(id).type(), true);
        // A long key may have been cut in a character.
        return value == null || value instanceof RawText
                ? null
                : Conversions.toByteBuffer(view.icebergSchema().findType(id), IcebergSchemas.toInternal(value));
    }
}
