package io.tidemark.connector;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Engines spell one scheme in several ways. */
public final class Locations {
    private static final Pattern LOCAL = Pattern.compile("^(file:(//localhost)?)?/+");
    private static final Pattern HADOOP_S3 = Pattern.compile("^s3[an]://");
    private static final Pattern COPY = Pattern.compile("/tables/[0-9a-f]+/plans/");

    private Locations() {}

    /** Whether Tidemark's own catalog has made this file, to stand in for rows of the table's files. */
    public static boolean isCopy(String path) {
        return COPY.matcher(path).find();
    }

    /** The name by which a plan knows a local file that is a symbolic link. */
    public static Optional<String> nameBehindLink(String path) {
        Matcher local = LOCAL.matcher(path);
        if (!local.find()) {
            return Optional.empty();
        }
        Path file = Path.of(local.replaceFirst("/"));
        try {
            return Files.isSymbolicLink(file)
                    ? Optional.of(String.valueOf(file.toRealPath().getFileName()))
                    : Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A folder's URI as {@code follow} takes it, from a path that is not percent-encoded. */
    static String asUri(String path) {
        String plain = canonical(path);
        return plain.startsWith("file:///")
                ? Path.of(plain.substring("file://".length())).toUri().toString()
                : plain;
    }

    /** Takes a path that is not percent-encoded. */
    public static String canonical(String path) {
        return HADOOP_S3.matcher(LOCAL.matcher(path).replaceFirst("file:///")).replaceFirst("s3://");
    }
}
