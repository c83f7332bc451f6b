package io.tidemark.store;

import io.tidemark.core.ErrorCode;
import io.tidemark.store.s3.S3Address;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.regex.Pattern;

/** The rules for the two kinds of location: keys of the store's own objects, and URIs of files taken in place. */
public final class Locations {
    private static final Pattern FILE_SCHEME = Pattern.compile("^file:(//(localhost)?(?=/))?");

    private static final Pattern HADOOP_S3_SCHEME = Pattern.compile("^s3[an]://");
    private static final Pattern ANY_SCHEME = Pattern.compile("[A-Za-z][A-Za-z0-9+.-]*:/");

    /** Linux takes paths of 4,096 bytes, each of which may be percent-encoded. */
    private static final int MOST_CHARACTERS = 16 << 10;

    private Locations() {}

    /** Parsing a path takes many times its length. */
    public static void checkLength(String location) {
        if (location.length() > MOST_CHARACTERS) {
            throw ErrorCode.INVALID.error("Invalid location: it has over " + MOST_CHARACTERS + " characters");
        }
    }

    /** Hadoop, and so Spark and Flink, spell S3 as {@code s3a} or {@code s3n}. */
    public static String withPlainScheme(String uri) {
        return HADOOP_S3_SCHEME.matcher(uri).replaceFirst("s3://");
    }

    /** Whether what a user typed is meant as a URI, even of a kind that is not supported. */
    public static boolean hasScheme(String text) {
        return ANY_SCHEME.matcher(text).lookingAt();
    }

    public static boolean isFileUri(String location) {
        return location.startsWith("file:");
    }

    public static boolean isS3Uri(String location) {
        return location.startsWith("s3://");
    }

    /** Empty for a folder. */
    public static String bucketOf(String uri) {
        return isS3Uri(uri) ? S3Address.ofFile(uri).bucket() : "";
    }

    public static boolean isUri(String location) {
        return isFileUri(location) || isS3Uri(location);
    }

    public static String asFolder(String location) {
        return location.endsWith("/") ? location : location + "/";
    }

    /** Returns the key if it can only name something below a store's root. */
    public static String requireKey(String key) {
        if (isUri(key)) {
            throw ErrorCode.INVALID.error("Cannot change " + key + ": files taken in place are only read");
        }
        // Names that start with a dot cover "." and "..", and are kept for temporary files.
        String framed = "/" + key + "/";
        if (framed.contains("//") || framed.contains("/.") || key.indexOf('\\') >= 0 || key.indexOf('\0') >= 0) {
            throw ErrorCode.INVALID.error("Invalid key '" + key
                    + "': its names must not be empty, start with a dot, or hold a backslash or NUL");
        }
        return key;
    }

    /** As {@link #requireKey}, but Iceberg clients choose their own names, and cleanup must be able to delete any. */
    public static String requireDeletable(String key) {
        String framed = key + "/";
        return writtenByClients(key) && !framed.contains("/../") && !framed.contains("/./") && key.indexOf('\0') < 0
                ? key
                : requireKey(key);
    }

    /** Whether listings of a store's own objects leave this key out. */
    public static boolean isHidden(String key) {
        return writtenByClients(key) ? PendingFile.isNamed(nameOf(key)) : key.startsWith(".") || key.contains("/.");
    }

    static String nameOf(String key) {
        return key.substring(key.lastIndexOf('/') + 1);
    }

    static boolean writtenByClients(String key) {
        return key.startsWith("incoming/");
    }

    /** Returns the folder if it is the root (empty), or a key or URI followed by a slash. */
    public static String requireFolder(String folder) {
        if (!folder.isEmpty() && !folder.endsWith("/")) {
            throw ErrorCode.INVALID.error("Invalid folder '" + folder + "': its name must end in a slash");
        }
        if (!folder.isEmpty() && !isUri(folder)) {
            requireKey(folder.substring(0, folder.length() - 1));
        }
        return folder;
    }

    /** The path that a percent-encoded {@code file:} URI names, or a plain absolute path taken as it is. */
    public static Path pathOf(String uri) {
        try {
            String path = uri;
            if (isFileUri(uri)) {
                path = FILE_SCHEME.matcher(uri).replaceFirst("");
                if (path.startsWith("//") && !uri.startsWith("file:///")) {
                    throw new IllegalArgumentException("it names a host");
                }
                if (path.contains("%")) {
                    path = URLDecoder.decode(path.replace("+", "%2B"), StandardCharsets.UTF_8);
                }
            }
            if (!path.startsWith("/")) {
                throw new IllegalArgumentException(
                        hasScheme(path) ? "its scheme is not supported" : "it is not absolute");
            }
            return Path.of(path);
        } catch (IllegalArgumentException e) {
            throw ErrorCode.INVALID.error(
                    "Invalid location '" + uri + "': " + e.getMessage()
                            + ". Use /path, file:///path (percent-encoded) or s3://bucket/key.",
                    e);
        }
    }

    /** A store's address without its endpoint and its encryption. */
    public static String withoutOptions(String address) {
        return isS3Uri(address) ? address.replaceFirst("\\?.*", "") : address;
    }

    /** An absolute path to the same file. It keeps its links, except that {@code link/..} is the folder above the link's target. */
    public static Path withoutDots(Path typed) {
        Path absolute = typed.toAbsolutePath();
        Path reached = Objects.requireNonNull(absolute.getRoot());
        try {
            for (Path name : absolute) {
                boolean leavesLink = name.toString().equals("..") && Files.isSymbolicLink(reached);
                reached = (leavesLink ? reached.toRealPath() : reached)
                        .resolve(name)
                        .normalize();
            }
        } catch (IOException e) {
            throw ErrorCode.INVALID.error("Invalid path " + typed + ": the link " + reached + " cannot be followed", e);
        }
        return reached;
    }
}
