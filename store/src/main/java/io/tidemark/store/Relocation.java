package io.tidemark.store;

import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.store.OwnerRecords.Owner;
import java.net.URI;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Whether a main store may name copies of its further stores in place of the recorded ones. Only a copy of the main store may,
 * since the original's nodes would go on with the old ones.
 */
record Relocation(StoreConfig recorded, StoreConfig wanted, Function<URI, ObjectStore> stores, Scheduler scheduler) {
    boolean hasTheSameShape() {
        return (recorded.log() == null) == (wanted.log() == null)
                && recorded.data().size() == wanted.data().size()
                && recorded.uploads().size() == wanted.uploads().size();
    }

    boolean isOfACopy() {
        return IntStream.range(1, recorded.addresses().size())
                .allMatch(i ->
                        mayMove(recorded.addresses().get(i), wanted.addresses().get(i)));
    }

    /** A backup from an older release names no owner, but the store that it was taken from may by now. */
    private boolean mayMove(URI from, URI to) {
        return from.equals(to)
                || ownerOf(to).or(() -> ownerOf(from)).filter(this::isAnother).isPresent();
    }

    private boolean isAnother(Owner owner) {
        return new StorePlace(wanted.main(), stores.apply(wanted.main()), scheduler)
                        .lookAt(owner.main().address())
                != StorePlace.Sighting.ITSELF;
    }

    private static Optional<Owner> ownerOf(URI address) {
        try (ObjectStore store = Stores.openPlain(address)) {
            OwnerRecords records = new OwnerRecords(store);
            return records.owner(records.list());
        } catch (TidemarkException away) {
            return Optional.empty();
        }
    }
}
