package io.tidemark.store;

import java.util.ArrayList;
import java.util.List;

/**
 * A further store's notes of where it and its owner have been used. Where bytes, inodes and paths are all the same, they tell
 * the owner from a copy.
 *
 * <pre>
 * layout/whereabouts/signs/DIGEST      empty
 * layout/whereabouts/addresses/DIGEST  see {@link KnownAddresses}
 * </pre>
 */
record OwnerLocations(StorePlace main, StorePlace further) {
    private static final String FOLDER = LayoutDescriptor.FOLDER + "whereabouts/";
    private static final String SIGNS = FOLDER + "signs/";

    void note() {
        List<String> signs = new ArrayList<>();
        if (main.isFolder()) {
            signs.add(volume());
            signs.addAll(main.mounts().namesOfMachine());
        } else {
            addresses().add();
        }
        signs.add(furtherStore());
        signs.stream()
                .filter(sign -> !has(sign))
                .forEach(sign -> further.store().put(nameOf(sign), new byte[0]));
    }

    void forget() {
        further.store()
                .delete(further.store().list(FOLDER, Integer.MAX_VALUE).stream()
                        .map(ObjectInfo::location)
                        .toList());
    }

    boolean knowThisEndpoint() {
        return addresses().leadHere();
    }

    /** Whether the further store is the one that the owner used, and no copy. */
    boolean knowTheFurtherStore() {
        return has(furtherStore());
    }

    /** Whether the main folder is in another volume or on another machine, and the further store has not come along. */
    boolean showAnotherFolder() {
        if (!main.isFolder() || further.store().list(SIGNS, 1).isEmpty()) {
            return false;
        }
        // Two machines share no folder.
        return further.isFolder()
                ? !has(volume()) && knowTheFurtherStore()
                : !has(volume()) || main.mounts().namesOfMachine().stream().noneMatch(this::has);
    }

    private KnownAddresses addresses() {
        return new KnownAddresses(main, further.store(), FOLDER + "addresses/");
    }

    private String volume() {
        return "main " + main.mounts().placeOnItsDisk(main.address());
    }

    private String furtherStore() {
        return "further " + further.store().arrivalOf(LayoutDescriptor.CLAIM).orElse("")
                + further.mounts().placeOnItsDisk(further.address());
    }

    private boolean has(String sign) {
        return further.store().stat(nameOf(sign)).isPresent();
    }

    private static String nameOf(String sign) {
        return SIGNS + StorePlace.digestOf(sign);
    }
}
