package io.tidemark.interop.source;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schemas;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;

/** A Delta log over the very files of a {@link ParcelSource}, so that two followers differ only in the format. */
public final class DeltaTwin {
    private static final List<Column> CHECKPOINT = Schemas.create(
                    List.of(
                            new ColumnDefinition(
                                    "protocol", "struct<minReaderVersion:int,minWriterVersion:int>", false),
                            new ColumnDefinition(
                                    "metaData",
                                    "struct<id:string,format:struct<provider:string>,schemaString:string,partitionColumns:list<string>,configuration:map<string,string>>",
                                    false),
                            new ColumnDefinition(
                                    "add",
                                    "struct<path:string,partitionValues:map<string,string>,size:long,modificationTime:long,dataChange:boolean>",
                                    false)),
                    List.of())
            .columns();
    private static final String SCHEMA = """
            {"type":"struct","fields":[{"name":"id","type":"long","nullable":true,"metadata":{}},
            {"name":"day","type":"integer","nullable":true,"metadata":{}},{"name":"postcode","type":"string","nullable":true,"metadata":{}}]}""";

    private final Path folder;
    private Path log;
    private long version;

    /** The log ends with a checkpoint of these files. */
    public DeltaTwin(Path folder, List<DataFile> files) throws IOException {
        this.folder = folder;
        this.log = Files.createDirectories(folder.resolve("_delta_log"));
        List<Map<String, ?>> actions = new ArrayList<>(List.of(
                Map.of("protocol", Map.of("minReaderVersion", 1, "minWriterVersion", 2)),
                Map.of(
                        "metaData",
                        Map.of(
                                "id",
                                "twin",
                                "format",
                                Map.of("provider", "parquet"),
                                "schemaString",
                                SCHEMA,
                                "partitionColumns",
                                List.of("day"),
                                "configuration",
                                Map.of()))));
        files.forEach(file -> actions.add(add(file)));
        commit(actions);
        commit(List.of(Map.of("commitInfo", Map.of())));
        Path checkpoint = log.resolve("%020d.checkpoint.parquet".formatted(version - 1));
        try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(checkpoint))) {
            ParquetWriter writer = new ParquetWriter(CHECKPOINT, out);
            actions.forEach(action -> writer.write(
                    CHECKPOINT.stream().map(column -> action.get(column.name())).toArray()));
            writer.finish(checkpoint.toString());
        }
    }

    /** Moves the log to a place that no server knows, so that the next start is a cold one. */
    public String move() throws IOException {
        Path place = Files.createTempDirectory(folder, "delta");
        log = Files.move(log, place.resolve("_delta_log"));
        return place.toString();
    }

    public void append(DataFile file) throws IOException {
        commit(List.of(add(file)));
    }

    private Map<String, ?> add(DataFile file) {
        return Map.of(
                "add",
                Map.of(
                        "path", Path.of(file.location()).toUri().getRawPath(),
                        "partitionValues",
                                Map.of(
                                        "day",
                                        file.partition().get(0, Integer.class).toString()),
                        "size", file.fileSizeInBytes(),
                        "modificationTime", 0L,
                        "dataChange", true));
    }

    private void commit(List<Map<String, ?>> actions) throws IOException {
        ObjectMapper json = new ObjectMapper();
        Path draft = Files.write(
                log.resolve(".draft"),
                actions.stream()
                        .map(action -> json.valueToTree(action).toString())
                        .toList());
        Files.move(draft, log.resolve("%020d.json".formatted(version++)));
    }
}
