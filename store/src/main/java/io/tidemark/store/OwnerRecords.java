package io.tidemark.store;

import io.tidemark.core.Envelope;
import java.net.URI;
import java.util.List;
import java.util.Optional;

/**
 * The records in a log, data or upload store of which main store it belongs to. Each is made with put-if-absent.
 *
 * <pre>
 * layout/owners/N = envelope("TMOW", 1, json({"main": {"address": uri, "claimEtag": text, "disk": text}, "store": uri, "mark": text, "settled": bool}))
 * </pre>
 */
final class OwnerRecords {
    private static final String FOLDER = LayoutDescriptor.FOLDER + "owners/";
    private static final Envelope FORMAT = new Envelope("TMOW", 1);

    /**
     * @param store the address under which that main store knew this one, so that a copy of this one shows
     * @param mark names an object that is put into the main store along with the record, if it can be reached
     * @param settled false for a bid, which the owner's nodes may still turn down
     */
    record Owner(StorePlace.Main main, URI store, String mark, boolean settled) {}

    private final NumberedRecords<Owner> records;

    OwnerRecords(ObjectStore store) {
        records = new NumberedRecords<>(store, FOLDER, FORMAT, Owner.class);
    }

    /** The newest first. */
    List<ObjectInfo> list() {
        return records.list();
    }

    Optional<Owner> owner(List<ObjectInfo> listed) {
        return listed.stream().map(this::read).filter(Owner::settled).findFirst();
    }

    /** The newest first. */
    List<Owner> owners() {
        return list().stream().map(this::read).filter(Owner::settled).toList();
    }

    Owner read(ObjectInfo listed) {
        return records.read(listed);
    }

    /** Does nothing if another record has followed those that were listed. */
    void append(List<ObjectInfo> listed, Owner next) {
        records.append(listed, next);
    }
}
