package io.tidemark.store;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * The records in a log, data or upload store of which main store it belongs to. Each is made with put-if-absent.
 *
 * <pre>
 * layout/owners/N = envelope("TMOW", 1, json({"main": {"address": uri, "claimEtag": text}, "store": uri, "mark": text, "settled": bool}))
 * </pre>
 */
record OwnerRecords(ObjectStore store) {
    private static final String FOLDER = LayoutDescriptor.FOLDER + "owners/";
    private static final Envelope FORMAT = new Envelope("TMOW", 1);
    private static final ObjectMapper JSON = new ObjectMapper();

    /**
     * @param store the address under which that main store knew this one, so that a copy of this one shows
     * @param mark names an object that was put into the main store just before
     * @param settled false for a bid, which the owner's nodes may still turn down
     */
    record Owner(StorePlace.Main main, URI store, String mark, boolean settled) {}

    /** The newest first. */
    List<ObjectInfo> list() {
        return store.list(FOLDER, Integer.MAX_VALUE).stream()
                .sorted(Comparator.comparing(ObjectInfo::location).reversed())
                .toList();
    }

    Optional<Owner> owner(List<ObjectInfo> listed) {
        return listed.stream().map(this::read).filter(Owner::settled).findFirst();
    }

    Owner read(ObjectInfo listed) {
        String uri = store.uriOf(listed.location());
        try {
            return JSON.readValue(
                    StandardCharsets.UTF_8
                            .decode(FORMAT.open(store.get(listed.location()), uri))
                            .toString(),
                    Owner.class);
        } catch (IOException e) {
            throw new DamagedObjectException(uri, "it is not a record of a store's owner", e);
        }
    }

    /** Does nothing if another record has followed those that were listed. */
    void append(List<ObjectInfo> listed, Owner next) {
        long number =
                listed.isEmpty() ? 1 : Long.parseLong(listed.get(0).location().substring(FOLDER.length())) + 1;
        try {
            store.putIfAbsent(
                    FOLDER + String.format(Locale.ROOT, "%010d", number), FORMAT.seal(JSON.writeValueAsBytes(next)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
