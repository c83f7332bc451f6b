package io.tidemark.iceberg.metadata;

import io.tidemark.store.Locations;
import io.tidemark.store.ObjectStore;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Pattern;

/** Iceberg's paths are not percent-encoded, and the store's {@code file:} URIs are. */
public final class IcebergPaths {
    private static final Pattern FILE_SCHEME = Pattern.compile("^file:(//(localhost)?(?=/))?");

    private IcebergPaths() {}

    /** The path under which an Iceberg client finds a location of the store. */
    public static String of(ObjectStore store, String location) {
        String uri = store.uriOf(location);
        return Locations.isFileUri(uri) ? "file://" + Locations.pathOf(uri) : uri.replaceFirst("/$", "");
    }

    /** The key of a path that lies below a folder of the store. */
    public static Optional<String> keyOf(ObjectStore store, String folder, String path) {
        String start = toUri(of(store, folder) + "/x").replaceFirst("x$", "");
        String uri = toUri(path);
        if (!uri.startsWith(start)) {
            return Optional.empty();
        }
        String rest = Locations.isFileUri(uri)
                ? Locations.pathOf(start).relativize(Locations.pathOf(uri)).toString()
                : uri.substring(start.length());
        return Optional.of(Locations.requireKey(folder + rest));
    }

    public static String toUri(String path) {
        Locations.checkLength(path);
        String local = FILE_SCHEME.matcher(path).replaceFirst("");
        if (local.startsWith("/") && !local.startsWith("//")) {
            return Path.of(local).normalize().toUri().toString();
        }
        return Locations.withPlainScheme(path);
    }
}
