package io.tidemark.interop;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.parquet.example.data.simple.SimpleGroup;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.MessageTypeParser;

/** Writes a file as pyarrow 10 could: its rows have the depots EDI, GLA and YRK, and its bounds end before the last. */
final class FalseBounds {
    private FalseBounds() {}

    /** The rows' ids are 1, 2 and 3. */
    static Path write(Path file) throws IOException {
        Files.createDirectories(file.getParent());
        MessageType type = MessageTypeParser.parseMessageType(
                "message m { optional int64 id = 1; optional binary depot (STRING) = 2; }");
        try (var writer = ExampleParquetWriter.builder(new LocalOutputFile(file))
                .withType(type)
                .withPageWriteChecksumEnabled(false)
                .build()) {
            long id = 0;
            for (String depot : new String[] {"EDI", "GLA", "YRK"}) {
                writer.write(new SimpleGroup(type).append("id", ++id).append("depot", depot));
            }
        }
        String bytes = Files.readString(file, StandardCharsets.ISO_8859_1);
        int afterValue = bytes.indexOf("YRK") + 3;
        return Files.writeString(
                file,
                bytes.substring(0, afterValue) + bytes.substring(afterValue).replace("YRK", "GLA"),
                StandardCharsets.ISO_8859_1);
    }
}
