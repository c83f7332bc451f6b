package io.tidemark.interop.covered;

import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.store.Stores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/** The Parquet files below a folder, with the columns of {@code spark/events.sql}. Any writer may have made them. */
record SourceData(Path folder, ParquetFiles parquet, List<ColumnDefinition> columns, List<ParquetSource> files) {
    static final int PARALLEL_FILES = 6;

    static SourceData in(Path folder, int mostFiles, Scheduler scheduler) throws IOException {
        List<String> names;
        try (Stream<Path> all = Files.walk(folder)) {
            names = all.map(path -> folder.relativize(path).toString())
                    .filter(name -> name.endsWith(".parquet"))
                    .sorted()
                    .limit(mostFiles)
                    .toList();
        }
        ParquetFiles parquet =
                new ParquetFiles(Stores.openPlain(folder.toUri()), scheduler, new ReadCache(scheduler, 0));
        List<ColumnDefinition> columns = parquet.columnsOf(names.getFirst());
        Schema schema = Schemas.create(columns, List.of());
        return new SourceData(
                folder, parquet, columns, scheduler.map(names, PARALLEL_FILES, name -> parquet.inspect(name, schema)));
    }

    Schema schema() {
        return Schemas.create(columns, List.of());
    }

    long rows() {
        return files.stream().mapToLong(ParquetSource::rows).sum();
    }

    String uriOf(ParquetSource file) {
        return "file://" + folder.resolve(file.location());
    }

    Iterator<Object[]> read(int file, List<String> names) {
        List<Column> wanted = names.stream().map(schema()::column).toList();
        return parquet.open(files.get(file)).rows(wanted);
    }
}
