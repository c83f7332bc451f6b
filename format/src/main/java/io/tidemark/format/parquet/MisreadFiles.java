package io.tidemark.format.parquet;

import io.tidemark.core.CacheKey;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Type;
import io.tidemark.format.schema.Types;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds the files that have a {@link Quirks quirk}. A file's binding says so, except that earlier releases let millisecond
 * timestamps pass. The footers of the files that they imported into tables with timestamps are read once more.
 */
public record MisreadFiles(ParquetFiles parquet, Scheduler scheduler, ReadCache cache) {
    private static final int PARALLEL_READS = 32;

    private record Key(ParquetSource origin, List<Column> columns) implements CacheKey {}

    /** Each with its quirk. */
    public Map<ParquetSource, String> among(Stream<ParquetSource> sources, Schema schema) {
        boolean timestamps = hasTimestamps(schema.columns());
        List<ParquetSource> suspects = sources.filter(source -> source.binding().quirk() != null
                        || (timestamps
                                && source.outsideStore()
                                && source.binding().revision() == 0))
                .toList();
        Map<ParquetSource, String> found = new LinkedHashMap<>();
        List<Optional<String>> quirks = scheduler.map(
                suspects,
                PARALLEL_READS,
                source -> Optional.ofNullable(source.binding().quirk()).or(() -> ofFooter(source, schema.columns())));
        for (int i = 0; i < suspects.size(); i++) {
            ParquetSource source = suspects.get(i);
            quirks.get(i).ifPresent(quirk -> found.put(source, quirk));
        }
        return found;
    }

    private Optional<String> ofFooter(ParquetSource source, List<Column> columns) {
        try {
            return cache.get(
                    new Key(source, columns),
                    () -> Quirks.find(
                            parquet.fieldsOf(source.location()),
                            columns,
                            source.binding().byFieldId()),
                    quirk -> 0);
        } catch (TidemarkException e) {
            // A missing or damaged file is reported as such by whoever reads it or hands it out.
            if (e.code() == ErrorCode.INVALID) {
                return Optional.empty();
            }
            throw e;
        }
    }

    private static boolean hasTimestamps(List<Column> columns) {
        return columns.stream()
                .map(Column::type)
                .anyMatch(type -> type == Type.Primitive.TIMESTAMP
                        || type == Type.Primitive.TIMESTAMPTZ
                        || (type.nested() && hasTimestamps(Types.children(type))));
    }
}
