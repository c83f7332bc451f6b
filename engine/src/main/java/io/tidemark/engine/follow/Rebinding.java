package io.tidemark.engine.follow;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.read.RowScan;
import io.tidemark.format.schema.Column;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Compares two bindings of one file. A partition's value that takes the place of a column is usually what the column holds. */
record Rebinding(ParquetFiles parquet, List<Column> columns) {
    boolean changesValues(ParquetSource before, ParquetSource now) {
        if (!Objects.equals(before.binding().names(), now.binding().names())) {
            return true;
        }
        Map<Integer, String> was = before.binding().constants();
        Map<Integer, String> is = now.binding().constants();
        Set<Integer> ids = Stream.concat(was.keySet().stream(), is.keySet().stream())
                .filter(id -> !Objects.equals(was.get(id), is.get(id)))
                .collect(Collectors.toSet());
        List<Column> doubted =
                columns.stream().filter(column -> ids.contains(column.id())).toList();
        return !ids.isEmpty() && (doubted.size() < ids.size() || differ(before, now, doubted));
    }

    private boolean differ(ParquetSource before, ParquetSource now, List<Column> doubted) {
        try (RowScan old = parquet.open(before).rows(doubted);
                RowScan fresh = parquet.open(now).rows(doubted)) {
            while (old.hasNext() && fresh.hasNext()) {
                if (!Arrays.deepEquals(old.next(), fresh.next())) {
                    return true;
                }
            }
            return old.hasNext() || fresh.hasNext();
        } catch (DamagedObjectException unproven) {
            return true;
        }
    }
}
