import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.iceberg.metadata.IcebergSchemas;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.StreamSupport;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Files;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.TableUtil;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.deletes.BaseDVFileWriter;
import org.apache.iceberg.deletes.DVFileWriter;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.OutputFileFactory;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.ContentFileUtil;

/**
 * Makes the table {@code db.source} in a JDBC catalog, and commits one change to it for each line of JSON on its input.
 * Each reply is a line that names the current snapshot, and the path of any new data file. The arguments are the catalog's
 * URI, its warehouse, and the names of the text columns, of which the first is the key.
 */
public final class IcebergSource {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Schema POSITIONS =
            new Schema(MetadataColumns.DELETE_FILE_PATH, MetadataColumns.DELETE_FILE_POS);

    private final Table table;

    private IcebergSource(Table table) {
        this.table = table;
    }

    public static void main(String[] arguments) throws IOException {
        JdbcCatalog catalog = new JdbcCatalog(_ -> new LocalFiles(), null, true);
        catalog.initialize("lake", Map.of("uri", arguments[0], "warehouse", arguments[1]));
        Types.NestedField[] columns = new Types.NestedField[arguments.length - 2];
        for (int i = 0; i < columns.length; i++) {
            columns[i] = Types.NestedField.optional(i + 1, arguments[i + 2], Types.StringType.get());
        }
        IcebergSource source =
                new IcebergSource(catalog.createTable(TableIdentifier.of("db", "source"), new Schema(columns)));
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        for (String line = input.readLine(); line != null; line = input.readLine()) {
            System.out.println(source.commit(JSON.readTree(line)));
        }
    }

    private JsonNode commit(JsonNode change) throws IOException {
        DataFile data = change.has("write") ? dataFile(change.get("write")) : null;
        switch (change.get("operation").asText()) {
            case "append" -> {
                AppendFiles append = table.newAppend();
                for (JsonNode rows : change.get("files")) {
                    append.appendFile(dataFile(rows));
                }
                append.commit();
            }
            case "upsert" -> {
                Schema key = new Schema(table.schema().columns().getFirst());
                table.newRowDelta()
                        .addRows(data)
                        .addDeletes(deletes(key, change.get("write"))
                                .ofEqualityDeletes(1)
                                .build())
                        .commit();
            }
            case "delete" ->
                table.newRowDelta()
                        .addDeletes(deletes(POSITIONS, change.get("positions"))
                                .ofPositionDeletes()
                                .build())
                        .commit();
            case "mask" -> mask(change.get("left"));
            case "compact" -> compact(change.get("read").asLong(), change.get("files"), data);
            case "rewrite" ->
                table.newOverwrite()
                        .overwriteByRowFilter(Expressions.alwaysTrue())
                        .addFile(data)
                        .commit();
            case "rollback" ->
                table.manageSnapshots().rollbackTo(change.get("to").asLong()).commit();
            case "expire" ->
                table.expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
            default -> throw new IllegalArgumentException("Unknown change " + change);
        }
        return JSON.createObjectNode()
                .put("snapshot_id", table.currentSnapshot().snapshotId())
                .put("id", table.uuid().toString())
                .put("location", table.location())
                .put("manifest_list", table.currentSnapshot().manifestListLocation())
                .put("file", data == null ? null : data.location());
    }

    /** Gives each named file a deletion vector that leaves only the listed positions. */
    private void mask(JsonNode left) throws IOException {
        if (TableUtil.formatVersion(table) < 3) {
            table.updateProperties().set(TableProperties.FORMAT_VERSION, "3").commit();
        }
        RowDelta delta =
                table.newRowDelta().validateFromSnapshot(table.currentSnapshot().snapshotId());
        OutputFileFactory outputs = OutputFileFactory.builderFor(table, 0, 0)
                .format(FileFormat.PUFFIN)
                .build();
        for (FileScanTask task : tasksOf(left::has)) {
            String file = task.file().location();
            Set<Long> kept = left.get(file).valueStream().map(JsonNode::asLong).collect(Collectors.toSet());
            // Iceberg's expiry deletes a file of vectors with the first of them that goes, so none may share one.
            DVFileWriter writer = new BaseDVFileWriter(outputs, _ -> null);
            try (writer) {
                LongStream.range(0, task.file().recordCount())
                        .filter(position -> !kept.contains(position))
                        .forEach(position -> writer.delete(file, position, table.spec(), null));
            }
            writer.result().deleteFiles().forEach(delta::addDeletes);
            task.deletes().stream().filter(ContentFileUtil::isDV).forEach(delta::removeDeletes);
        }
        delta.commit();
    }

    /** The new file keeps the sequence number of the snapshot that was read, as with Spark's rewrites. */
    private void compact(long read, JsonNode files, DataFile data) throws IOException {
        RewriteFiles rewrite = table.newRewrite()
                .validateFromSnapshot(read)
                .dataSequenceNumber(table.snapshot(read).sequenceNumber())
                .addFile(data);
        Set<String> named = files.valueStream().map(JsonNode::asText).collect(Collectors.toSet());
        tasksOf(named::contains).forEach(task -> rewrite.deleteFile(task.file()));
        rewrite.commit();
    }

    private List<FileScanTask> tasksOf(Predicate<String> wanted) throws IOException {
        try (CloseableIterable<FileScanTask> tasks = table.newScan().planFiles()) {
            return StreamSupport.stream(tasks.spliterator(), false)
                    .filter(task -> wanted.test(task.file().location()))
                    .toList();
        }
    }

    private DataFile dataFile(JsonNode rows) throws IOException {
        ParquetSource file = write(table.schema(), rows);
        return DataFiles.builder(table.spec())
                .withPath(file.location())
                .withFileSizeInBytes(file.size())
                .withRecordCount(file.rows())
                .build();
    }

    private FileMetadata.Builder deletes(Schema schema, JsonNode rows) throws IOException {
        ParquetSource file = write(schema, rows);
        return FileMetadata.deleteFileBuilder(table.spec())
                .withPath(file.location())
                .withFileSizeInBytes(file.size())
                .withRecordCount(file.rows());
    }

    /** Takes as many values of each row as the schema has columns. */
    private ParquetSource write(Schema schema, JsonNode rows) throws IOException {
        String path = table.locationProvider().newDataLocation(UUID.randomUUID() + ".parquet");
        try (OutputStream out = table.io().newOutputFile(path).create()) {
            ParquetWriter writer = new ParquetWriter(IcebergSchemas.columnsOf(schema), out);
            rows.forEach(row -> writer.write(row.valueStream()
                    .limit(schema.columns().size())
                    .map(value -> value.isNumber() ? (Object) value.longValue() : value.textValue())
                    .toArray()));
            return writer.finish(path);
        }
    }

    private static final class LocalFiles implements FileIO {
        @Override
        public InputFile newInputFile(String path) {
            return Files.localInput(path);
        }

        @Override
        public OutputFile newOutputFile(String path) {
            return Files.localOutput(path);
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
