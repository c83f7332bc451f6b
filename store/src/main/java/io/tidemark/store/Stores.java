package io.tidemark.store;

import io.tidemark.core.Scheduler;
import io.tidemark.core.SystemScheduler;
import io.tidemark.store.s3.S3Address;
import io.tidemark.store.s3.S3Store;
import java.net.URI;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Opens a cluster's stores from their addresses. */
public final class Stores {
    private Stores() {}

    /**
     * The first call on a main store records the layout there. Later calls may give the main address alone, and are
     * refused if they give another layout.
     */
    public static ClusterStore open(StoreConfig config) {
        try (SystemScheduler scheduler = new SystemScheduler()) {
            return open(config, scheduler);
        }
    }

    /** The scheduler is used only during the call. */
    static ClusterStore open(StoreConfig config, Scheduler scheduler) {
        Map<URI, ObjectStore> opened = new ConcurrentHashMap<>();
        Function<URI, ObjectStore> stores = address -> opened.computeIfAbsent(address, Stores::openPlain);
        try {
            StoreConfig layout = LayoutDescriptor.establish(config, stores, scheduler);
            ClusterStore cluster =
                    new ClusterStore(layout, stores, address -> LayoutDescriptor.checkClaim(layout, stores, address));
            try {
                cluster.checkUploadStores();
            } catch (RuntimeException e) {
                cluster.close();
                throw e;
            }
            return cluster;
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
