package io.tidemark.store;

import io.tidemark.store.s3.S3Address;
import io.tidemark.store.s3.S3Store;
import java.net.URI;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/** Opens a cluster's stores from their addresses. */
public final class Stores {
    private Stores() {}

    /**
     * The first call on a main store records the layout there. Later calls may give the main address alone, and are
     * refused if they give another layout.
     */
    public static ClusterStore open(StoreConfig config) {
        Map<URI, ObjectStore> opened = new HashMap<>();
        Function<URI, ObjectStore> stores = address -> opened.computeIfAbsent(address, Stores::openPlain);
        try {
            return new ClusterStore(LayoutDescriptor.establish(config, stores), stores);
        } catch (RuntimeException e) {
            opened.values().forEach(ObjectStore::close);
            throw e;
        }
    }

    /** One folder or bucket as it is, with no layout: for putting files where a cluster will import them. */
    public static ObjectStore openPlain(URI address) {
        String uri = StoreConfig.address(address).toString();
        return Locations.isS3Uri(uri) ? new S3Store(S3Address.parse(uri)) : new FolderStore(Locations.pathOf(uri));
    }
}
