package io.tidemark.store;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.core.StoreFault;
import io.tidemark.core.TidemarkException;
import io.tidemark.store.OwnerRecords.Owner;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * Gives a main store copies of its further stores in place of the recorded ones. Only a fresh copy of the main store may have
 * them, since nodes that have run on it have committed to the recorded ones.
 */
record Relocation(StoreConfig wanted, Function<URI, ObjectStore> stores, Scheduler scheduler) {
    private static final String IN_USE =
            "Give only the main store's address. Further stores can move only with a fresh copy"
                    + " of the main store at a new address.";

    /** Returns once the descriptor may be written. Throws {@code invalid} if the recorded layout stands. */
    void carryOut(StoreConfig recorded) {
        Homes homes = new Homes(place(wanted.main()));
        StoreConfig last = homes.layout().orElse(recorded);
        if ((last.log() == null) != (wanted.log() == null)
                || last.data().size() != wanted.data().size()
                || last.uploads().size() != wanted.uploads().size()) {
            throw refuse(
                    last,
                    last.hasSameStoresAs(recorded)
                            ? "Give only the main store's address."
                            : "Start one node with those.");
        }
        if (last.addresses().equals(wanted.addresses())) {
            // The move was cut short, or the descriptor was put back from an earlier backup.
            LayoutDescriptor.checkLayout(wanted, stores);
            return;
        }
        if (homes.isInUseHere()) {
            throw refuse(last, IN_USE);
        }
        try {
            LayoutDescriptor.checkLayout(wanted, stores);
        } catch (TidemarkException noCopy) {
            // A node must not wait for a store that was named by mistake.
            throw refuse(last, "Give only the main store's address, or copies of those stores. " + noCopy.getMessage());
        }
        Tenancies tenancies = new Tenancies(wanted, stores, address -> {}, scheduler);
        Set<URI> retired = Retirements.in(wanted, stores);
        retired.forEach(tenancies::retire);
        List<URI> before =
                last.addresses().stream().map(StorePlace::fullAddressOf).toList();
        wanted.addresses().stream()
                .skip(1)
                .filter(to -> !before.contains(StorePlace.fullAddressOf(to)))
                .forEach(tenancies::offer);
        tenancies.requireNoOtherOwner();
        for (int i = 1; i < last.addresses().size(); i++) {
            URI from = last.addresses().get(i);
            URI to = wanted.addresses().get(i);
            if (!from.equals(to) && !retired.contains(to)) {
                requireMovable(last, from, to);
            }
        }
        tenancies.acquireEvery();
        // A move proves a copy, even of a backup that is too old to show that.
        new Eras(stores.apply(wanted.main()), scheduler).begin();
        homes.settle(wanted);
    }

    private void requireMovable(StoreConfig last, URI from, URI to) {
        Optional<Owner> ofTarget = ownerOf(stores.apply(to));
        boolean isCopy =
                ofTarget.filter(owner -> place(to).mayBeAt(owner.store())).isEmpty();
        if (ofTarget.filter(this::isThisMainStore).isPresent()) {
            if (isCopy) {
                throw refuse(last, IN_USE);
            }
        } else if (!isCopy) {
            throw refuse(
                    last,
                    to + " is no fresh copy, since another main store has used it. Copy it from the backup again.");
        }
        List<Owner> ofSource;
        try (ObjectStore source = Stores.openPlain(from)) {
            source.get(LayoutDescriptor.CLAIM);
            ofSource = new OwnerRecords(source).owners();
        } catch (TidemarkException e) {
            if (StoreFault.is(StoreFault.Kind.DENIED, e) && ofTarget.isEmpty()) {
                throw e;
            }
            // It is lost, as it may be in a restore.
            return;
        }
        if (isOwnedHere(ofSource)) {
            throw refuse(last, IN_USE);
        }
        if (ofSource.isEmpty() && ofTarget.isEmpty()) {
            throw refuse(
                    last,
                    "Only an older release has used " + from
                            + ", so nothing shows that this main store is a copy. Start one"
                            + " node of this release on the original, or if that is lost, delete "
                            + LayoutDescriptor.CLAIM
                            + " in " + from + ".");
        }
    }

    /** A fresh copy has none of the marks of an earlier main store at its address. Not every record has its mark. */
    private boolean isOwnedHere(List<Owner> newestFirst) {
        return newestFirst.stream()
                .takeWhile(this::isThisMainStore)
                .anyMatch(owner -> place(wanted.main()).has(owner.mark()));
    }

    private boolean isThisMainStore(Owner owner) {
        return place(wanted.main()).mayBeAt(owner.main().address());
    }

    private StorePlace place(URI address) {
        return new StorePlace(address, stores.apply(address), scheduler);
    }

    private static Optional<Owner> ownerOf(ObjectStore store) {
        OwnerRecords records = new OwnerRecords(store);
        return records.owner(records.list());
    }

    private TidemarkException refuse(StoreConfig recorded, String advice) {
        return ErrorCode.INVALID.error("Cannot open " + wanted.main() + " with " + LayoutDescriptor.describe(wanted)
                + ": it was set up with " + LayoutDescriptor.describe(recorded) + ". " + advice);
    }
}
