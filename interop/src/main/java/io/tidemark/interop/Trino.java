package io.tidemark.interop;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Stock Trino with its own Iceberg plugin and ours, on tables in folders. */
public final class Trino extends QueryShell {
    /** What a statement read, by Trino's own count. */
    public record Input(long rows, long bytes) {}

    /** @param catalogs the lines of each one's properties */
    public Trino(Path launcher, Path folder, int workers, Map<String, List<String>> catalogs) throws IOException {
        super(command(launcher, folder, workers, catalogs), folder.resolve("trino.log"));
    }

    public static List<String> restCatalog(String uri, String... more) {
        return with(List.of("iceberg.catalog.type=rest", "iceberg.rest-catalog.uri=" + uri), more);
    }

    /** Trino's stand-in for a Hive metastore. */
    public static List<String> metastoreIn(Path folder) {
        return List.of(
                "iceberg.catalog.type=testing_file_metastore",
                "iceberg.register-table-procedure.enabled=true",
                "hive.metastore.catalog.dir=file://" + folder);
    }

    public static List<String> stock(List<String> catalog) {
        return with(catalog, "connector.name=iceberg");
    }

    public static List<String> indexed(List<String> catalog, List<String> servers) {
        return with(catalog, "connector.name=tidemark_iceberg", "tidemark.uri=" + String.join(",", servers));
    }

    public Input lastInput() {
        List<@Nullable String> input = sql("INPUT").rows().getFirst();
        return new Input(Long.parseLong(String.valueOf(input.get(0))), Long.parseLong(String.valueOf(input.get(1))));
    }

    private static List<String> with(List<String> lines, String... more) {
        return Stream.concat(lines.stream(), Stream.of(more)).toList();
    }

    private static ProcessBuilder command(Path launcher, Path folder, int workers, Map<String, List<String>> catalogs)
            throws IOException {
        Path etc = Files.createDirectories(folder.resolve("etc/catalog"));
        for (Map.Entry<String, List<String>> catalog : catalogs.entrySet()) {
            Files.write(
                    etc.resolve(catalog.getKey() + ".properties"),
                    with(catalog.getValue(), "fs.local.enabled=true", "local.location=/"));
        }
        return new ProcessBuilder(launcher.toAbsolutePath().toString(), folder.toString(), String.valueOf(workers));
    }
}
