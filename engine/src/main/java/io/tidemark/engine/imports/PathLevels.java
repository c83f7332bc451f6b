package io.tidemark.engine.imports;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.commit.SharedInspection.Offer;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.schema.Schema;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.TableState;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Refuses a level of {@code name=value} folders that a table has no column for, since its values would be lost. */
final class PathLevels {
    private PathLevels() {}

    /** For the files of a folder: each level inside it needs a column. */
    static void checkBelow(String folder, Schema schema, List<String> files) {
        for (String file : files) {
            for (PartitionFolder level : PathValues.below(folder, file).partitions()) {
                if (!isColumn(schema, level)) {
                    throw unknown(file, level.column());
                }
            }
        }
    }

    /** However the files were named: a level under the table's partitions needs one, unless earlier files have it too. */
    static void checkNew(TableState table, List<Offer> files) {
        Set<String> seen = new HashSet<>();
        for (Offer file : files) {
            List<String> levels = file.binding().constants().isEmpty()
                    ? List.of()
                    : unknownInner(table.schema(), file.location()).toList();
            for (String level : levels) {
                if (seen.add(level) && isNew(table, level)) {
                    throw unknown(file.location(), level);
                }
            }
        }
    }

    private static boolean isNew(TableState table, String level) {
        return partitioned(table).findAny().isPresent()
                && partitioned(table)
                        .noneMatch(file -> unknownInner(table.schema(), file).anyMatch(level::equalsIgnoreCase));
    }

    private static Stream<String> partitioned(TableState table) {
        return table.retainedFiles(FileTrait.WITH_PATH_VALUES)
                .map(DataFile::source)
                .map(ParquetSource::location);
    }

    private static Stream<String> unknownInner(Schema schema, String file) {
        return PathValues.of(file).partitions().stream()
                .dropWhile(level -> !isColumn(schema, level))
                .filter(level -> !isColumn(schema, level))
                .map(PartitionFolder::column);
    }

    private static boolean isColumn(Schema schema, PartitionFolder level) {
        return schema.columns().stream().anyMatch(column -> column.name().equalsIgnoreCase(level.column()));
    }

    private static TidemarkException unknown(String file, String column) {
        return ErrorCode.INVALID.error("Cannot import " + file + ": its path gives the unknown column '" + column
                + "'. Add it to the table first, or rename the folder.");
    }
}
