package io.tidemark.interop;

import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.schema.Column;
import io.tidemark.iceberg.metadata.IcebergPaths;
import io.tidemark.iceberg.metadata.IcebergSchemas;
import io.tidemark.interop.source.SourceFiles;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.Table;

/** Deletes random rows of a plain table's files as Spark's merge-on-read does, with one delete file for each data file. */
final class OldRows {
    private final Table table;
    private final List<DataFile> files;
    private final ParquetFiles parquet;
    private final SplittableRandom random = new SplittableRandom(2);
    private final Map<DataFile, SortedSet<Integer>> deleted = new HashMap<>();
    private final Map<DataFile, DeleteFile> deleteFiles = new HashMap<>();

    OldRows(Table table, List<DataFile> files, ParquetFiles parquet) {
        this.table = table;
        this.files = files;
        this.parquet = parquet;
    }

    /** Adds the deletes to a commit, and returns the rows' values of the first column. */
    List<Object> delete(int count, RowDelta commit) {
        Map<DataFile, SortedSet<Integer>> drawn = new HashMap<>();
        for (int i = 0; i < count; i++) {
            DataFile file = files.get(random.nextInt(files.size()));
            int position = random.nextInt(Math.toIntExact(file.recordCount()));
            if (deleted.computeIfAbsent(file, _ -> new TreeSet<>()).add(position)) {
                drawn.computeIfAbsent(file, _ -> new TreeSet<>()).add(position);
            }
        }
        List<Column> first = IcebergSchemas.columnsOf(table.schema()).subList(0, 1);
        List<Object> keys = new ArrayList<>();
        drawn.forEach((file, positions) -> {
            parquet.fetch(
                            parquet.inspectOwn(IcebergPaths.toUri(file.location()), file.fileSizeInBytes()),
                            first,
                            positions.stream().mapToInt(Integer::intValue).toArray())
                    .forEach(row -> keys.add(row[0]));
            DeleteFile deletes = deletesOf(file);
            commit.addDeletes(deletes);
            if (deleteFiles.put(file, deletes) instanceof DeleteFile earlier) {
                commit.removeDeletes(earlier);
            }
        });
        return keys;
    }

    private DeleteFile deletesOf(DataFile file) {
        return FileMetadata.deleteFileBuilder(table.spec())
                .copy(new SourceFiles(table).positionDeletes(Map.of(file, List.copyOf(deleted.get(file)))))
                .withReferencedDataFile(file.location())
                .build();
    }
}
