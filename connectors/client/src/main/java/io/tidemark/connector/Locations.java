package io.tidemark.connector;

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

    /** Takes a path that is not percent-encoded. */
    public static String canonical(String path) {
        return HADOOP_S3.matcher(LOCAL.matcher(path).replaceFirst("file:///")).replaceFirst("s3://");
    }
}
