package io.tidemark.bench.lake;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.LongStream;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.types.Types;

/** Numbered Iceberg tables. Each commit appends one row, whose {@code id} tells its table and its commit. */
public final class SmallTables implements AutoCloseable {
    private static final long IDS_PER_TABLE = 1_000_000;

    private final Path folder;
    private final JdbcCatalog catalog;
    private final Map<Integer, Table> tables = new ConcurrentHashMap<>();
    private final AtomicIntegerArray commits;

    public SmallTables(Path folder, String catalogName, String catalogUri, int count) {
        this.folder = folder;
        this.catalog = LinkedLake.catalogAt(catalogName, catalogUri, folder);
        this.commits = new AtomicIntegerArray(count);
    }

    public static List<Long> idsAfter(int number, int commits) {
        return LongStream.range(0, commits)
                .mapToObj(commit -> number * IDS_PER_TABLE + commit)
                .toList();
    }

    /** With one commit. Returns its name. */
    public String create(int number) {
        TableIdentifier name = TableIdentifier.of("logistics", "t" + number);
        tables.put(
                number,
                catalog.buildTable(name, new Schema(Types.NestedField.optional(1, "id", Types.LongType.get())))
                        .withProperty(TableProperties.METADATA_DELETE_AFTER_COMMIT_ENABLED, "true")
                        .withProperty(TableProperties.METADATA_PREVIOUS_VERSIONS_MAX, "20")
                        .create());
        append(number);
        return name.toString();
    }

    /** Returns how many commits the table then has. */
    public int append(int number) {
        Table table = Objects.requireNonNull(tables.get(number));
        synchronized (table) {
            long id = number * IDS_PER_TABLE + commits.get(number);
            byte[] bytes = LinkedLake.fileWith(id);
            Path file = folder.resolve("logistics/t" + number + "/" + id + ".parquet");
            try {
                Files.write(file, bytes);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            table.newAppend()
                    .appendFile(DataFiles.builder(table.spec())
                            .withPath("file://" + file)
                            .withFileSizeInBytes(bytes.length)
                            .withRecordCount(1)
                            .build())
                    .commit();
            return commits.incrementAndGet(number);
        }
    }

    /** One more may be on its way. */
    public int commitsOf(int number) {
        return commits.get(number);
    }

    @Override
    public void close() {
        catalog.close();
    }
}
