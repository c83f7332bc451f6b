package io.tidemark.interop;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A stock Spark, started by {@code interop/spark/run}. */
public final class Spark extends QueryShell {
    /** Spark's log and its catalog {@code lake} go into the folder. */
    public Spark(Path launcher, String serverUrl, int cores, Path folder) throws IOException {
        this(launcher, serverUrl, cores, folder, Map.of());
    }

    /** @param serverUrls with commas between them */
    public Spark(Path launcher, String serverUrls, int cores, Path folder, Map<String, String> variables)
            throws IOException {
        super(command(launcher, serverUrls, cores, folder, variables), folder.resolve("spark.log"));
    }

    /** A value for {@code ENGINE_CLASSPATH}: the extension's jar, and those of the installed Spark that are kept. */
    public static String jarsWithExtension(Path project, Predicate<String> kept) throws IOException {
        return Stream.of(Files.readString(project.resolve(".tools/spark.classpath"))
                        .strip()
                        .split(":"))
                .filter(kept)
                .collect(Collectors.joining(
                        ":", project.toAbsolutePath().resolve("connectors/spark/target/tidemark-spark.jar") + ":", ""));
    }

    private static ProcessBuilder command(
            Path launcher, String serverUrls, int cores, Path folder, Map<String, String> variables) {
        ProcessBuilder builder = new ProcessBuilder(
                        launcher.toAbsolutePath().toString(), serverUrls, String.valueOf(cores))
                .directory(folder.toFile());
        builder.environment().put("LAKE", folder.resolve("lake").toString());
        builder.environment().putAll(variables);
        return builder;
    }
}
