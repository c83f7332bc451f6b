package io.tidemark.store;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/** Picks a table's files out of a folder. A file that could hold rows is taken or named in a refusal, never passed over. */
record FolderContents(ObjectStore store, ImportPolicy policy, String folder) {
    /** Delta Lake, Hudi and Spark's streams keep replaced or uncommitted files beside the live ones. */
    private static final List<String> TABLE_LOGS = List.of("_delta_log/", ".hoodie/", "_spark_metadata/");

    /** What writers and file systems call their markers, summaries, unfinished work and copies. */
    private static final Pattern HOUSEKEEPING = Pattern.compile(String.join(
            "|",
            "_SUCCESS|_(common_)?metadata|\\..*\\.crc",
            "_temporary|[._]te?mp([._-].*)?|[._].*\\.tmp|\\..*\\.inprogress.*|__magic.*",
            "\\.(spark-|hive-|emrfs_|trino-)?staging.*|_impala_insert_staging",
            "\\.Trash.*|\\.snapshots?|\\.git|\\.ipynb_checkpoints"));

    private static final byte[] PARQUET_MAGIC = "PAR1".getBytes(StandardCharsets.US_ASCII);

    List<String> files() {
        List<ObjectInfo> listed = store.list(folder, Integer.MAX_VALUE);
        for (String log : TABLE_LOGS) {
            if (listed.stream().anyMatch(file -> file.location().contains("/" + log))) {
                throw refuse("its " + log
                        + " decides which of its rows are live. Write the table out as plain Parquet first.");
            }
        }
        List<String> files = listed.stream()
                .filter(this::holdsRows)
                .map(file -> checked(file.location()))
                .distinct()
                .toList();
        if (files.isEmpty()) {
            throw refuse("there are no files there");
        }
        return files;
    }

    private boolean holdsRows(ObjectInfo file) {
        List<String> names = List.of(file.location().substring(folder.length()).split("/"));
        List<String> plain = names.stream().filter(name -> !name.contains("=")).toList();
        if (file.location().endsWith("_$folder$")
                || plain.stream().anyMatch(name -> HOUSEKEEPING.matcher(name).matches())) {
            return false;
        }
        if (plain.stream().noneMatch(FolderContents::hidden) && !hidden(names.get(names.size() - 1))) {
            return true;
        }
        // Spark would pass over it and other readers would not, so it may be data or a copy that was put aside.
        if (isParquet(file)) {
            throw refuse(file.location()
                    + " is Parquet, but a name in its path starts with '_' or '.', which hides it from Spark and Hive."
                    + " Rename it if its rows belong to the table, and otherwise move it out of the folder.");
        }
        return false;
    }

    private static boolean hidden(String name) {
        return name.startsWith("_") || name.startsWith(".");
    }

    private boolean isParquet(ObjectInfo file) {
        return file.size() > PARQUET_MAGIC.length
                && Arrays.equals(
                        PARQUET_MAGIC, store.read(new Slice(policy.check(file.location()), 0, PARQUET_MAGIC.length)));
    }

    /** A file is known by its real path, so values that only a link's path has would be lost. */
    private String checked(String listed) {
        String real = policy.check(listed);
        if (!real.equals(listed) && !partitionsOf(real).equals(partitionsOf(listed))) {
            throw refuse(listed + " is a link to a file in other name=value folders. Put the file itself there.");
        }
        return real;
    }

    private List<String> partitionsOf(String location) {
        String below = location.startsWith(folder) ? location.substring(folder.length()) : "";
        return Arrays.stream(below.substring(0, below.lastIndexOf('/') + 1).split("/"))
                .filter(name -> name.contains("="))
                .toList();
    }

    private TidemarkException refuse(String why) {
        return ErrorCode.INVALID.error("Cannot import " + folder + ": " + why);
    }
}
