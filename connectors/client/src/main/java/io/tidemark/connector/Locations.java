package io.tidemark.connector;

import java.util.regex.Pattern;

/** Engines spell one scheme in several ways. */
public final class Locations {
    private static final Pattern LOCAL = Pattern.compile("^(file:(//localhost)?)?/+");
    private static final Pattern HADOOP_S3 = Pattern.compile("^s3[an]://");

    private Locations() {}

    /** Takes a path that is not percent-encoded. */
    public static String canonical(String path) {
        return HADOOP_S3.matcher(LOCAL.matcher(path).replaceFirst("file:///")).replaceFirst("s3://");
    }
}
