package io.tidemark.bench.lake;

import io.tidemark.core.Scheduler;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schemas;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * A folder of one-row files that takes little disk. Every thousandth has its own number as its {@code id}. The others have
 * none, and are hard links to a few.
 */
public record LinkedLake(Path folder, int files) {
    public static final int FILES_PER_ID = 1000;
    public static final List<ColumnDefinition> COLUMNS = List.of(new ColumnDefinition("id", "long", false));

    private static final int FILES_PER_FOLDER = 5000;
    private static final int FILES_PER_SNAPSHOT = 100_000;

    /** Keeps the folders that an earlier run has filled. */
    public void write(Scheduler scheduler) {
        scheduler.map(startsOf(FILES_PER_FOLDER), 4, first -> {
            if (Files.exists(pathOf(Math.min(files, first + FILES_PER_FOLDER) - 1))) {
                return first;
            }
            try {
                Files.createDirectories(pathOf(first).getParent());
                for (int file = first; file < Math.min(files, first + FILES_PER_FOLDER); file++) {
                    if (file % FILES_PER_ID == 0 || file == first + 1) {
                        Files.write(pathOf(file), bytesOf(file));
                    } else {
                        Files.createLink(pathOf(file), pathOf(first + 1));
                    }
                }
                return first;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    /** Makes an Iceberg table of the files with Iceberg's library, and returns its name. */
    public String register(String catalogName, String catalogUri) {
        try (JdbcCatalog catalog = catalogAt(catalogName, catalogUri, folder)) {
            TableIdentifier name = TableIdentifier.of("logistics", "linked");
            // About 10,000 entries each, as a real table's have with their statistics.
            Table table = catalog.buildTable(
                            name, new Schema(Types.NestedField.optional(1, "id", Types.LongType.get())))
                    .withLocation(tableLocation())
                    .withProperty(TableProperties.MANIFEST_TARGET_SIZE_BYTES, "250000")
                    .create();
            int usualSize = bytesOf(1).length;
            for (int first : startsOf(FILES_PER_SNAPSHOT)) {
                AppendFiles append = table.newFastAppend();
                numbers(first, FILES_PER_SNAPSHOT)
                        .forEach(file -> append.appendFile(DataFiles.builder(table.spec())
                                .withPath(uriOf(file))
                                .withFileSizeInBytes(file % FILES_PER_ID == 0 ? bytesOf(file).length : usualSize)
                                .withRecordCount(1)
                                .build()));
                append.commit();
            }
            return name.toString();
        }
    }

    static JdbcCatalog catalogAt(String name, String uri, Path warehouse) {
        JdbcCatalog catalog = new JdbcCatalog(_ -> new LocalFiles(), null, true);
        catalog.initialize(
                name,
                Map.of(
                        "jdbc.schema-version",
                        "V1",
                        CatalogProperties.URI,
                        uri,
                        CatalogProperties.WAREHOUSE_LOCATION,
                        warehouse.toString()));
        return catalog;
    }

    public String tableLocation() {
        return "file://" + folder;
    }

    public List<Integer> startsOf(int groupSize) {
        return IntStream.iterate(0, first -> first < files, first -> first + groupSize)
                .boxed()
                .toList();
    }

    public IntStream numbers(int first, int most) {
        return IntStream.range(first, Math.min(files, first + most));
    }

    public String uriOf(int file) {
        return "file://" + pathOf(file);
    }

    public Path pathOf(int file) {
        SplittableRandom random = new SplittableRandom(file);
        return folder.resolve("data")
                .resolve("day-" + file / FILES_PER_FOLDER)
                .resolve("part-" + file % 1000 + "-" + new UUID(random.nextLong(), random.nextLong()) + ".parquet");
    }

    private static byte[] bytesOf(int file) {
        return fileWith(file % FILES_PER_ID == 0 ? Long.valueOf(file) : null);
    }

    static byte[] fileWith(@Nullable Long id) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ParquetWriter writer =
                new ParquetWriter(Schemas.create(COLUMNS, List.of()).columns(), bytes);
        writer.write(new Object[] {id});
        writer.finish("");
        return bytes.toByteArray();
    }

    private record LocalFiles() implements FileIO {
        @Override
        public InputFile newInputFile(String path) {
            return org.apache.iceberg.Files.localInput(path);
        }

        @Override
        public OutputFile newOutputFile(String path) {
            return org.apache.iceberg.Files.localOutput(path);
        }

        @Override
        public void deleteFile(String path) {
            Path.of(path).toFile().delete();
        }

        @Override
        public Map<String, String> properties() {
            return Map.of();
        }
    }
}
