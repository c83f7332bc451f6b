package io.tidemark.store.gate;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The requests that probably share one of S3's limits. */
public record Prefix(String uri, boolean writes) {
    /** S3 divides its keys as it sees fit, so a table's partitions may well share one limit. */
    private static final Pattern PARTITION = Pattern.compile("(?<!/)/([^/]*=[^/]*|[0-9-]+)/");

    public static Prefix of(String objectUri, boolean writes) {
        Matcher partition = PARTITION.matcher(objectUri);
        int end = partition.find() ? partition.start() : objectUri.lastIndexOf('/');
        return new Prefix(objectUri.substring(0, end + 1), writes);
    }
}
