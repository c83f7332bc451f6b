package io.tidemark.store;

import io.tidemark.core.ErrorCode;
import io.tidemark.store.s3.S3Address;
import io.tidemark.store.s3.S3Endpoint;
import io.tidemark.store.s3.S3Store;
import java.net.URI;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds the store that reads a file taken in place. Its URI names no endpoint, so the bucket decides. */
final class ImportSources implements AutoCloseable {
    private record Source(@Nullable URI endpoint, ObjectStore store) {}

    private final ObjectStore fileSystem = new FolderStore(Path.of("/"));
    private final Map<String, Source> clusterBuckets = new HashMap<>();
    private final @Nullable Source main;
    private @Nullable Source fromEnvironment;
    private @Nullable Capabilities ofTheEnvironment;

    ImportSources(StoreConfig config, Function<URI, ObjectStore> stores) {
        Source mainSource = null;
        for (URI address : config.addresses()) {
            if (Locations.isS3Uri(address.toString())) {
                S3Address place = S3Address.parse(address.toString());
                Source source = new Source(place.endpoint(), stores.apply(address));
                clusterBuckets.put(place.bucket(), source);
                mainSource = address.equals(config.main()) ? source : mainSource;
            }
        }
        main = mainSource;
    }

    ObjectStore storeOf(String uri) {
        return Locations.isFileUri(uri)
                ? fileSystem
                : sourceOf(S3Address.ofFile(uri).bucket()).store();
    }

    /** Opens no store, since a catalog may have its own way to that file. */
    Capabilities capabilitiesOf(String uri) {
        if (Locations.isFileUri(uri)) {
            return Capabilities.FOLDER;
        }
        Source source = clusterBuckets.getOrDefault(S3Address.ofFile(uri).bucket(), main);
        return source != null ? source.store().capabilitiesOf(uri) : ofTheEnvironment();
    }

    private synchronized Capabilities ofTheEnvironment() {
        if (ofTheEnvironment == null) {
            ofTheEnvironment = S3Endpoint.of(null).capabilities();
        }
        return ofTheEnvironment;
    }

    /** Drops an address's endpoint, which must be the one that its files would be read from anyway. */
    URI withoutEndpoint(URI address) {
        if (!Locations.isS3Uri(address.toString())) {
            return address;
        }
        S3Address place = S3Address.parse(address.toString());
        URI endpoint = place.endpoint();
        if (endpoint != null
                && !endpoint.equals(
                        S3Endpoint.of(sourceOf(place.bucket()).endpoint()).uri())) {
            throw ErrorCode.INVALID.error(
                    "Cannot allow imports from " + address + ": the cluster reads that bucket from"
                            + " another endpoint. Use a bucket of one of its stores, or one at the main store's endpoint.");
        }
        return URI.create(place.location());
    }

    @Override
    public synchronized void close() {
        if (fromEnvironment != null) {
            fromEnvironment.store().close();
        }
    }

    private Source sourceOf(String bucket) {
        Source source = clusterBuckets.getOrDefault(bucket, main);
        return source != null ? source : fromEnvironment(bucket);
    }

    private synchronized Source fromEnvironment(String bucket) {
        if (fromEnvironment == null) {
            fromEnvironment = new Source(null, new S3Store(new S3Address(bucket, "", null)));
        }
        return fromEnvironment;
    }
}
