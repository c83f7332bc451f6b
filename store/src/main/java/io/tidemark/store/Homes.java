package io.tidemark.store;

import io.tidemark.core.Envelope;
import io.tidemark.core.ErrorCode;
import io.tidemark.store.LayoutDescriptor.Stored;
import java.net.URI;
import java.util.List;
import java.util.Optional;

/**
 * A main store's records of where nodes have run on it, and with which further stores, as they were when they were read. They
 * tell a fresh copy from a store in use, and show up a descriptor that is older than a move.
 *
 * <pre>
 * layout/homes/N = envelope("TMHO", 1, json({"main": uri, "layout": the descriptor's json}))
 * </pre>
 */
final class Homes {
    private static final String FOLDER = LayoutDescriptor.FOLDER + "homes/";
    private static final Envelope FORMAT = new Envelope("TMHO", 1);

    record Home(URI main, Stored layout) {}

    private final StorePlace main;
    private final NumberedRecords<Home> records;
    private final List<ObjectInfo> listed;
    private final Optional<Home> newest;

    Homes(StorePlace main) {
        this.main = main;
        records = new NumberedRecords<>(main.store(), FOLDER, FORMAT, Home.class);
        listed = records.list();
        newest = listed.stream().findFirst().map(records::read);
    }

    Optional<StoreConfig> layout() {
        return newest.map(home -> home.layout().at(main.address()));
    }

    boolean isInUseHere() {
        return newest.filter(home -> main.mayBeAt(home.main())).isPresent();
    }

    /** Whether the newest record says all that {@link #settle} would. */
    boolean isSettledOn(StoreConfig config) {
        return newest.filter(home -> main.lookAt(home.main()) == StorePlace.Sighting.ITSELF)
                        .isPresent()
                && layout().orElseThrow().addresses().equals(config.addresses());
    }

    /** Whether a node has passed the checks of a start with these very addresses. Makes no request. */
    boolean isSettledExactlyOn(StoreConfig config) {
        return newest.filter(home -> home.main().equals(main.fullAddress())).isPresent()
                && layout().orElseThrow().addresses().equals(config.addresses());
    }

    void requireLayout(StoreConfig config) {
        layout().filter(last -> !last.hasSameStoresAs(config)).ifPresent(last -> {
            throw ErrorCode.INVALID.error("Cannot open " + main.address() + " with " + LayoutDescriptor.describe(config)
                    + ": it has moved on to " + LayoutDescriptor.describe(last)
                    + ". Start one node with those as its --log-store, --data-store and --upload-store.");
        });
    }

    /** Throws if another node has meanwhile settled on other stores. */
    void settle(StoreConfig config) {
        records.append(listed, new Home(main.fullAddress(), Stored.of(config)));
        new Homes(main).requireLayout(config);
    }
}
