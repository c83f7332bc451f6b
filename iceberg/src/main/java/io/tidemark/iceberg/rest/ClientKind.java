package io.tidemark.iceberg.rest;

import io.tidemark.iceberg.read.Dialect;
import java.util.Arrays;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** How a client finds the files to read. */
enum ClientKind {
    /** A release that is known to let the server plan, or a job that says that it only writes. */
    PLANNING,
    /** It is offered planning, and may or may not use it. */
    UNKNOWN,
    /** It asked for manifests, and is not offered planning. */
    MANIFESTS;

    /** The catalog option {@code warehouse} lets a client say what it is. The value becomes the prefix of its paths. */
    static final Map<String, ClientKind> WAREHOUSES = Map.of("manifests", MANIFESTS, "writers", PLANNING);

    private static final String VERSION_HEADER = "x-client-version";
    private static final Pattern VERSION = Pattern.compile("(Apache Iceberg|PyIceberg) ([0-9]{1,4})\\.([0-9]{1,4})");

    static Dialect dialectOf(Map<String, String> headers) {
        return headers.getOrDefault(VERSION_HEADER, "").startsWith("PyIceberg 0.11.")
                ? Dialect.PYICEBERG_0_11
                : Dialect.STANDARD;
    }

    static ClientKind of(Map<String, String> headers) {
        Matcher version = VERSION.matcher(headers.getOrDefault(VERSION_HEADER, ""));
        if (!version.lookingAt()) {
            return UNKNOWN;
        }
        int[] firstPlanning = version.group(1).equals("PyIceberg") ? new int[] {0, 11} : new int[] {1, 11};
        int[] release = {Integer.parseInt(version.group(2)), Integer.parseInt(version.group(3))};
        return Arrays.compare(release, firstPlanning) >= 0 ? PLANNING : UNKNOWN;
    }
}
