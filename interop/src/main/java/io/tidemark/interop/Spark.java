package io.tidemark.interop;

import java.io.IOException;
import java.nio.file.Path;

/** A stock Spark, started by {@code interop/spark/run}. */
public final class Spark extends QueryShell {
    /** Spark's log and its catalog {@code lake} go into the folder. */
    public Spark(Path launcher, String serverUrl, int cores, Path folder) throws IOException {
        super(command(launcher, serverUrl, cores, folder), folder.resolve("spark.log"));
    }

    private static ProcessBuilder command(Path launcher, String serverUrl, int cores, Path folder) {
        ProcessBuilder builder = new ProcessBuilder(
                        launcher.toAbsolutePath().toString(), serverUrl, String.valueOf(cores))
                .directory(folder.toFile());
        builder.environment().put("LAKE", folder.resolve("lake").toString());
        return builder;
    }
}
