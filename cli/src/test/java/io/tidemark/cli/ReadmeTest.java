package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schemas;
import io.tidemark.node.local.LocalCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands on the README's first screen as they stand there, in a shell and with real processes. */
@Tag("slow")
class ReadmeTest {
    private static final Pattern SHELL_BLOCK = Pattern.compile("```sh\n(.*?)```", Pattern.DOTALL);

    @TempDir
    Path folder;

    @AfterEach
    void stopTheCluster() {
        if (Files.exists(folder.resolve(".tidemark/cluster.json"))) {
            LocalCluster.open(folder.resolve(".tidemark")).down();
        }
    }

    @Test
    void theDemoChecksItsAnswers() throws IOException, InterruptedException {
        assertThat(runBlockWith("tidemark demo")).contains("All answers were right");
    }

    @Test
    void aFolderOfParquetFilesGetsAReadyIndex() throws IOException, InterruptedException {
        Files.createDirectory(folder.resolve("parcels"));
        saveParcels("may.parquet", List.of("wanted-1,SW1A 1AA", "other-1,E1 6AN"));
        saveParcels("june.parquet", List.of("other-2,SW1A 2AA", "wanted-2,SW1A 1AA"));

        assertThat(runBlockWith("tidemark import"))
                .contains("is ready", "wanted-1", "wanted-2")
                .doesNotContain("other-");
        assertThat(LocalCluster.open(folder.resolve(".tidemark")).running()).isEmpty();
    }

    @Test
    void aFollowedIcebergTableGetsAReadyIndex() throws IOException, InterruptedException {
        Files.createDirectory(folder.resolve("parcels"));
        saveParcels("may.parquet", List.of("wanted-1,SW1A 1AA", "other-1,E1 6AN"));
        run("""
                bin/tidemark cluster up --allow ./parcels
                bin/tidemark import parcels ./parcels
                bin/tidemark export parcels "$WAREHOUSE/logistics/shipments"
                bin/tidemark cluster down
                printf 'type=hadoop\\nwarehouse=%s\\n' "$WAREHOUSE" >lake.properties
                """);

        assertThat(runBlockWith("tidemark follow")).contains("is ready");
        assertThat(run("bin/tidemark lookup shipments postcode 'SW1A 1AA'"))
                .contains("wanted-1")
                .doesNotContain("other-");
    }

    private String runBlockWith(String command) throws IOException, InterruptedException {
        String firstScreen = Files.readString(Path.of("../README.md")).split("\n## ", 2)[0];
        List<String> blocks = SHELL_BLOCK
                .matcher(firstScreen)
                .results()
                .map(block -> block.group(1))
                .toList();
        assertThat(blocks)
                .as("blocks on the first screen, each of which needs a test")
                .hasSize(3);
        return run(blocks.stream()
                .filter(block -> block.contains(command))
                .findFirst()
                .orElseThrow());
    }

    private String run(String script) throws IOException, InterruptedException {
        // The real scripts would build the project again, and start these tests again.
        install(
                "tidemark",
                "exec \"$JAVA_HOME/bin/java\" --enable-native-access=ALL-UNNAMED " + Main.class.getName() + " \"$@\"");
        install("test", "true");
        Path log = folder.resolve("output.log");
        ProcessBuilder shell = new ProcessBuilder("bash", "-ec", script)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile());
        shell.environment().keySet().removeIf(name -> name.startsWith("TIDEMARK_"));
        shell.environment().put("WAREHOUSE", folder.resolve("warehouse").toString());
        shell.environment().put("JAVA_HOME", System.getProperty("java.home"));
        shell.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        int status = shell.start().waitFor();
        String output = Files.readString(log);
        assertThat(status).as(output).isZero();
        return output;
    }

    private void install(String name, String line) throws IOException {
        Path script = Files.createDirectories(folder.resolve("bin")).resolve(name);
        Files.writeString(script, "#!/bin/sh\n" + line + "\n");
        Files.setPosixFilePermissions(script, PosixFilePermissions.fromString("rwx------"));
    }

    private void saveParcels(String name, List<String> rows) throws IOException {
        List<Column> columns = Schemas.create(
                        List.of(
                                new ColumnDefinition("id", "string", true),
                                new ColumnDefinition("postcode", "string", false)),
                        List.of())
                .columns();
        try (OutputStream output =
                Files.newOutputStream(folder.resolve("parcels").resolve(name))) {
            ParquetWriter writer = new ParquetWriter(columns, output);
            rows.forEach(row -> writer.write(row.split(",")));
            writer.finish(name);
        }
    }
}
