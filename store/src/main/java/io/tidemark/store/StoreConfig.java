package io.tidemark.store;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.core.ErrorCode;
import io.tidemark.store.s3.S3Address;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a cluster keeps its objects. Each address is a folder, or {@code s3://bucket/prefix?endpoint=URL} with the last
 * two parts optional. Addresses are kept in one spelling, so that equal layouts compare equal.
 *
 * @param log holds the logs, the catalog and the list of nodes in place of {@code main}
 * @param data further stores, which share the tables' objects with {@code main}
 * @param uploads if there are any, they alone share what writers upload, so that builds do not slow their puts
 * @param mustExist whether the cluster is known to be set up, so that an empty place is a store that is away
 */
public record StoreConfig(
        URI main,
        @Nullable URI log,
        List<URI> data,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<URI> uploads,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean mustExist) {
    public StoreConfig {
        main = address(main);
        log = log == null ? null : address(log);
        data = inOneSpelling(data);
        uploads = inOneSpelling(uploads);
    }

    public StoreConfig(URI main, @Nullable URI log, List<URI> data, List<URI> uploads) {
        this(main, log, data, uploads, false);
    }

    public StoreConfig(URI main, @Nullable URI log, List<URI> data) {
        this(main, log, data, List.of());
    }

    /** Starts a cluster on one store, or joins whatever layout that store records. */
    public static StoreConfig of(URI main) {
        return new StoreConfig(main, null, List.of());
    }

    /** The same layout, for one who only joins and must never start a cluster. */
    public StoreConfig existing() {
        return new StoreConfig(main, log, data, uploads, true);
    }

    /** Parses what a user typed: a URI, or a path that may be relative. */
    public static URI address(String typed) {
        String text = Locations.withPlainScheme(typed);
        try {
            if (Locations.isS3Uri(text)) {
                return new URI(S3Address.parse(text).asFolder().toString());
            }
            if (!Locations.isFileUri(text) && (text.isBlank() || Locations.hasScheme(text))) {
                throw new URISyntaxException(text, "use a folder, file:///folder or s3://bucket/prefix");
            }
            Path folder = Locations.isFileUri(text) ? Locations.pathOf(text) : Path.of(text);
            return new URI(Locations.asFolder(
                    folder.toAbsolutePath().normalize().toUri().toString()));
        } catch (URISyntaxException | InvalidPathException e) {
            throw ErrorCode.INVALID.error("Invalid address '" + text + "': " + e.getMessage(), e);
        }
    }

    static URI address(URI uri) {
        return address(uri.getScheme() == null ? uri.getPath() : uri.toString());
    }

    private static List<URI> inOneSpelling(@Nullable List<URI> addresses) {
        return addresses == null
                ? List.of()
                : addresses.stream().map(StoreConfig::address).toList();
    }

    /** The further stores, whatever their encryption, which may change at any time. */
    boolean hasSameStoresAs(StoreConfig other) {
        return data.size() == other.data.size()
                && uploads.size() == other.uploads.size()
                && furtherPlaces().equals(other.furtherPlaces());
    }

    private List<String> furtherPlaces() {
        return addresses().stream()
                .skip(1)
                .map(URI::toString)
                .map(StoreConfig::withoutEncryption)
                .toList();
    }

    private static String withoutEncryption(String address) {
        if (!Locations.isS3Uri(address)) {
            return address;
        }
        S3Address s3 = S3Address.parse(address);
        return new S3Address(s3.bucket(), s3.key(), s3.endpoint()).toString();
    }

    boolean mayBeAway(URI address) {
        return data.contains(address) || uploads.contains(address);
    }

    /** The main store first, then the further data stores, the upload stores and the log store. */
    List<URI> addresses() {
        return Stream.of(Stream.of(main), data.stream(), uploads.stream(), Stream.ofNullable(log))
                .flatMap(Function.identity())
                .toList();
    }
}
