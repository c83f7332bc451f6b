package io.tidemark.interop;

import com.fasterxml.jackson.databind.JsonNode;
import io.tidemark.iceberg.metadata.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A stock client in a process of its own, which answers each line with one of JSON. */
public class QueryShell implements AutoCloseable {
    /** Values are as the client prints them. */
    public record Result(List<List<@Nullable String>> rows, long plannedFiles, double millis, double planningMillis) {}

    private final Process process;
    private final Writer statements;
    private final BufferedReader replies;
    private final Path log;

    QueryShell(ProcessBuilder builder, Path log) throws IOException {
        this.log = log;
        process = builder.redirectError(log.toFile()).start();
        statements = process.outputWriter(StandardCharsets.UTF_8);
        replies = process.inputReader(StandardCharsets.UTF_8);
    }

    /** Throws {@link IllegalStateException} with the client's message if the statement fails. */
    public Result sql(String statement) {
        try {
            statements.write(statement.replace('\n', ' ') + "\n");
            statements.flush();
            String line = replies.readLine();
            if (line == null) {
                throw new IOException("The client has ended: " + Files.readString(log));
            }
            JsonNode reply = Json.parse(line);
            if (reply.has("error")) {
                throw new IllegalStateException(reply.get("error").asText());
            }
            return new Result(
                    reply.get("rows")
                            .valueStream()
                            .map(row -> row.valueStream()
                                    .<@Nullable String>map(JsonNode::textValue)
                                    .toList())
                            .toList(),
                    reply.path("planned_files").asLong(),
                    reply.path("millis").asDouble(),
                    reply.path("planning_millis").asDouble());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** From files and sockets, since it started. Only Linux tells. */
    public long bytesRead() {
        try {
            return Long.parseLong(
                    Files.readString(Path.of("/proc/" + process.pid() + "/io")).split("\\s+", -1)[1]);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public ProcessHandle process() {
        return process.toHandle();
    }

    @Override
    public void close() throws IOException {
        statements.close();
        process.onExit().completeOnTimeout(process, 20, TimeUnit.SECONDS).join().destroyForcibly();
    }
}
