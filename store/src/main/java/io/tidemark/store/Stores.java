package io.tidemark.store;

import io.tidemark.core.Scheduler;
import io.tidemark.core.SystemScheduler;
import io.tidemark.store.s3.S3Address;
import io.tidemark.store.s3.S3Store;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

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
            StoreConfig layout = establish(config, stores, scheduler);
            Consumer<URI> checkClaim = LayoutDescriptor.claimCheck(layout, stores);
            if (layout.addresses().stream().anyMatch(layout::mayBeAway)) {
                // Or each of the checks, which run side by side, would read the main store's claim.
                checkClaim.accept(layout.main());
            }
            ClusterStore cluster = new ClusterStore(layout, stores, checkClaim);
            try {
                cluster.checkFurtherStores();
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

    /** Whatever is at a lost store's address cannot stop it. */
    public static ClusterStore openToRetire(URI main) {
        return openOnUse(StoreConfig.of(main).existing());
    }

    /** As {@link #open}, but looks at no data or upload store before its first use. */
    public static ClusterStore openOnUse(StoreConfig config) {
        Map<URI, ObjectStore> opened = new ConcurrentHashMap<>();
        Function<URI, ObjectStore> stores = address -> opened.computeIfAbsent(address, Stores::openPlain);
        try (SystemScheduler scheduler = new SystemScheduler()) {
            return joined(establish(config, stores, scheduler), stores, new SystemScheduler());
        } catch (RuntimeException e) {
            opened.values().forEach(ObjectStore::close);
            throw e;
        }
    }

    /**
     * Makes a main store the owner of the further stores that it names, on the operator's word that their owner is lost. Returns
     * those that it took. One that is out of reach is left, since a restore may give it a new address.
     */
    public static List<URI> takeFurtherStores(URI main, Scheduler scheduler) {
        Map<URI, ObjectStore> opened = new ConcurrentHashMap<>();
        Function<URI, ObjectStore> stores = address -> opened.computeIfAbsent(address, Stores::openPlain);
        try {
            StoreConfig layout = LayoutDescriptor.decode(main, stores.apply(main));
            return new Tenancies(layout, stores, LayoutDescriptor.claimCheck(layout, stores), scheduler).takeOver();
        } finally {
            opened.values().forEach(ObjectStore::close);
        }
    }

    /** A cluster's main store, whose further stores may be lost. */
    public static ObjectStore openMainAlone(URI address) {
        ObjectStore main = openPlain(address);
        try {
            LayoutDescriptor.claimCheck(StoreConfig.of(address), any -> main).accept(address);
            return main;
        } catch (RuntimeException e) {
            main.close();
            throw e;
        }
    }

    /** The store that has the logs by a main store's layout, which may be that store itself. */
    public static ObjectStore openLogsOf(URI address, ObjectStore main) {
        return openPlain(Objects.requireNonNullElse(
                LayoutDescriptor.decode(address, main).log(), address));
    }

    /** Returns the recorded layout, which is the wanted one if there was none. */
    public static StoreConfig establish(StoreConfig wanted, Function<URI, ObjectStore> stores, Scheduler scheduler) {
        return LayoutDescriptor.establish(wanted, stores, scheduler);
    }

    /** Makes no request. Closing it closes the stores and the scheduler. */
    public static ClusterStore joined(StoreConfig layout, Function<URI, ObjectStore> stores, Scheduler scheduler) {
        return new ClusterStore(layout, stores, LayoutDescriptor.claimCheck(layout, stores), scheduler);
    }

    /** An allowed place, at the endpoint that its files would be imported from, and encrypted as the cluster's store is there. */
    public static ObjectStore openBeside(StoreConfig layout, String folder) {
        if (!Locations.isS3Uri(folder)) {
            return new FolderStore(Locations.pathOf(folder));
        }
        S3Address place = S3Address.parse(folder);
        return new S3Store(Stream.concat(
                        layout.addresses().stream()
                                .filter(store -> Locations.bucketOf(Locations.withoutOptions(store.toString()))
                                        .equals(place.bucket())),
                        Stream.of(layout.main()))
                .map(URI::toString)
                .filter(Locations::isS3Uri)
                .findFirst()
                .map(S3Address::parse)
                .map(store -> new S3Address(place.bucket(), place.key(), store.endpoint(), store.encryption()))
                .orElse(place));
    }

    /** One folder or bucket as it is, with no layout: for putting files where a cluster will import them. */
    public static ObjectStore openPlain(URI address) {
        String uri = StoreConfig.address(address).toString();
        return Locations.isS3Uri(uri) ? new S3Store(S3Address.parse(uri)) : new FolderStore(Locations.pathOf(uri));
    }
}
