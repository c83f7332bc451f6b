package io.tidemark.format.parquet;

import io.tidemark.format.schema.Column;
import java.time.temporal.ChronoField;
import java.time.temporal.Temporal;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Finds the INT96 times that have nanoseconds. A table's reads cut those, and a file that replaces theirs must keep them. */
public final class FineTimes {
    private static final int NANOS_PER_MICRO = 1_000;

    private FineTimes() {}

    /** The ids of the fields that a rewrite of the live rows must store as INT96. It reads only the columns that are such. */
    public static Set<Integer> fieldsOf(
            ParquetFiles parquet, ParquetSource file, List<Column> columns, IntPredicate dead) {
        Set<Integer> fine = new HashSet<>();
        if (!mayHaveAny(file)) {
            return fine;
        }
        ParquetReader reader = parquet.open(file.withBinding(file.binding().keepingTimes()));
        for (Column column : columns) {
            List<Integer> fields = reader.int96FieldsOf(column);
            if (!fields.isEmpty() && anyIn(reader.rowsSkipping(List.of(column), dead))) {
                fine.addAll(fields);
            }
        }
        return fine;
    }

    /** A full inspection notes them as a quirk, unless the file has another. */
    private static boolean mayHaveAny(ParquetSource file) {
        return file.binding().quirk() != null || MisreadFiles.mayHideAQuirk(file);
    }

    private static boolean anyIn(Iterator<?> values) {
        while (values.hasNext()) {
            if (isFine(values.next())) {
                return true;
            }
        }
        return false;
    }

    private static boolean isFine(@Nullable Object value) {
        if (value instanceof Object[] row) {
            return anyIn(Arrays.asList(row).iterator());
        }
        if (value instanceof List<?> list) {
            return anyIn(list.iterator());
        }
        if (value instanceof Map<?, ?> map) {
            return anyIn(map.keySet().iterator()) || anyIn(map.values().iterator());
        }
        return value instanceof Temporal time
                && time.isSupported(ChronoField.NANO_OF_SECOND)
                && time.get(ChronoField.NANO_OF_SECOND) % NANOS_PER_MICRO != 0;
    }
}
