package io.tidemark.store;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Picks a table's files out of a folder. A file that could hold rows is taken or named in a refusal, never passed over. */
record FolderContents(ObjectStore store, ImportPolicy policy, String folder) {
    /** What writers and file systems call their markers, summaries, unfinished work and copies. */
    private static final Pattern HOUSEKEEPING = Pattern.compile(String.join(
            "|",
            "_SUCCESS|_(common_)?metadata|\\..*\\.crc",
            "_temporary|[._]te?mp(\\..*)?|_tmp_space\\.db|[._].*\\.tmp|\\..*\\.inprogress.*|__magic.*",
            "\\.staging|\\.(spark-|hive-|emrfs_|trino-)staging.*|_impala_insert_staging",
            // A job's number or UUID, where a word could name data.
            "([._]tmp|\\.staging)[._-][\\p{XDigit}_-]*\\d[\\p{XDigit}_-]*",
            "\\.Trash.*|\\.snapshots?|\\.git|\\.ipynb_checkpoints"));

    /** A file that is being copied can be whole already. Once it is renamed, it would be missing and be taken again. */
    private static final Pattern AWAITS_ITS_NAME =
            Pattern.compile(".*\\.(_COPYING_|crdownload|filepart|parquet(\\..*)?\\.(te?mp|part|partial|inprogress))");

    /** No ending, one of Parquet with or without a codec's, or Spark's counter, as in Hive's tables. */
    private static final Pattern FINAL_NAME = Pattern.compile(
            "(?i)[^.]*|.*\\.(parquet|parq|pqt?|c\\d{3})(\\.(snappy|gz|gzip|zst|zstd|lz4|lzo|br|brotli))?");

    private static final Pattern PARTITION = Pattern.compile("/([^/=]+)=[^/]*(?=/)");
    private static final byte[] PARQUET_MAGIC = "PAR1".getBytes(StandardCharsets.US_ASCII);

    /** @param named the folder as the caller named it, perhaps through a link */
    List<String> files(String named) {
        List<ObjectInfo> listed = store.list(folder, Integer.MAX_VALUE);
        listed.forEach(file -> policy.checkVisible(file.location()));
        new TableLogs(store, policy::allows).objection(folder, listed).ifPresent(why -> {
            throw refuse(why);
        });
        for (ObjectInfo file : listed) {
            if (file.location().endsWith("/" + ImportPolicy.UNFINISHED_EXPORT)) {
                throw refuse(file.location() + " shows that an export is still running there or was cut short, so rows"
                        + " are missing. Wait for it, or export again into an empty folder.");
            }
        }
        Set<String> putAside = partitionsPutAside(listed);
        List<String> files = listed.stream()
                .filter(file -> holdsRows(file, putAside))
                .map(file ->
                        keepingPartitions(named + file.location().substring(folder.length()), checked(file.location())))
                .distinct()
                .toList();
        if (files.isEmpty()) {
            throw refuse("there are no files there");
        }
        List<String> ordered = new ArrayList<>(files.size());
        addInOrder(files, 0, ordered);
        return ordered;
    }

    /**
     * Later files replace the rows of earlier ones, so {@code part.9} must come before {@code part.10}. Words of one width
     * sort as text, as ULIDs and hexadecimal numbers are meant to.
     *
     * @param from where the paths may begin to differ
     */
    private static void addInOrder(List<String> paths, int from, List<String> ordered) {
        if (paths.size() == 1) {
            ordered.addAll(paths);
            return;
        }
        Map<String, List<String>> byWord = paths.stream().collect(Collectors.groupingBy(path -> wordAt(path, from)));
        List<String> words = new ArrayList<>(byWord.keySet());
        Collections.sort(words);
        if (words.stream().map(String::length).distinct().count() > 1) {
            words.sort(FolderContents::compareWithNumbers);
        }
        for (String word : words) {
            addInOrder(Objects.requireNonNull(byWord.remove(word)), from + word.length(), ordered);
        }
    }

    /** A run of letters and digits, with the character after it. */
    private static String wordAt(String path, int from) {
        int end = from;
        while (end < path.length() && Character.isLetterOrDigit(path.charAt(end))) {
            end++;
        }
        return path.substring(from, Math.min(end + 1, path.length()));
    }

    private static int compareWithNumbers(String one, String other) {
        int i = 0;
        int j = 0;
        while (i < one.length() && j < other.length()) {
            int endOfOne = endOfDigits(one, i);
            int endOfOther = endOfDigits(other, j);
            if (endOfOne == i || endOfOther == j) {
                if (one.charAt(i) != other.charAt(j)) {
                    return Character.compare(one.charAt(i), other.charAt(j));
                }
                i++;
                j++;
                continue;
            }
            for (int place = Math.max(endOfOne - i, endOfOther - j); place > 0; place--) {
                int order = Character.compare(
                        endOfOne - place < i ? '0' : one.charAt(endOfOne - place),
                        endOfOther - place < j ? '0' : other.charAt(endOfOther - place));
                if (order != 0) {
                    return order;
                }
            }
            i = endOfOne;
            j = endOfOther;
        }
        return Integer.compare(one.length() - i, other.length() - j);
    }

    private static int endOfDigits(String text, int start) {
        int end = start;
        while (end < text.length() && text.charAt(end) >= '0' && text.charAt(end) <= '9') {
            end++;
        }
        return end;
    }

    static String keepingPartitions(String named, String real) {
        return named.equals(real) || partitionsIn(real).equals(partitionsIn(named)) ? real : named;
    }

    /** Hidden folders such as {@code .day=1.bak/} that stand beside the partitions of a visible column. */
    private Set<String> partitionsPutAside(List<ObjectInfo> listed) {
        Map<String, Set<String>> columnsByParent = new HashMap<>();
        List<String> folders = listed.stream()
                .map(file -> file.location().substring(0, file.location().lastIndexOf('/') + 1))
                .distinct()
                .toList();
        for (String path : folders) {
            Matcher partition = PARTITION.matcher(path).region(folder.length() - 1, path.length());
            while (partition.find()) {
                columnsByParent
                        .computeIfAbsent(path.substring(0, partition.start(1)), parent -> new HashSet<>())
                        .add(partition.group(1));
            }
        }
        Set<String> prefixes = new HashSet<>();
        columnsByParent.forEach((parent, columns) -> columns.stream()
                .filter(column -> hidden(column)
                        && columns.stream()
                                .anyMatch(other -> !other.equals(column)
                                        && (column.endsWith(other) || (column.startsWith(".") && !hidden(other)))))
                .forEach(column -> prefixes.add(parent + column + "=")));
        return prefixes;
    }

    private boolean holdsRows(ObjectInfo file, Set<String> putAside) {
        List<String> names = List.of(file.location().substring(folder.length()).split("/"));
        List<String> plain = names.stream().filter(name -> !name.contains("=")).toList();
        String fileName = names.get(names.size() - 1);
        if (fileName.endsWith("_$folder$")
                || AWAITS_ITS_NAME.matcher(fileName).matches()
                || plain.stream().anyMatch(name -> HOUSEKEEPING.matcher(name).matches())) {
            return false;
        }
        // Some writers mark unfinished files by an ending, and others keep any name for good.
        if (!hidden(fileName) && !FINAL_NAME.matcher(fileName).matches() && isParquet(file)) {
            throw refuse(file.location() + " is Parquet, but ends in " + fileName.substring(fileName.lastIndexOf('.'))
                    + ", so its writer may yet rename it. Wait for that, end its name in .parquet, move it out of the folder,"
                    + " or name the files one by one.");
        }
        if (fileName.endsWith(".tmp")) {
            return false;
        }
        if (plain.stream().noneMatch(FolderContents::hidden)
                && !hidden(fileName)
                && putAside.stream().noneMatch(file.location()::startsWith)) {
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
        return partitionsIn(location.startsWith(folder) ? location.substring(folder.length()) : "");
    }

    private static List<String> partitionsIn(String path) {
        return Arrays.stream(path.substring(0, path.lastIndexOf('/') + 1).split("/"))
                .filter(name -> name.contains("="))
                .toList();
    }

    private TidemarkException refuse(String why) {
        return ErrorCode.INVALID.error("Cannot import " + folder + ": " + why);
    }
}
