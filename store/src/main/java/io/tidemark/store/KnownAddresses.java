package io.tidemark.store;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/**
 * The addresses under which nodes have used a main bucket. A copy of its disk has the same name, bytes and times.
 *
 * <pre>
 * FOLDER/DIGEST = envelope("TMKA", 1, utf8(address))
 * </pre>
 */
record KnownAddresses(StorePlace main, ObjectStore holder, String folder) {
    private static final Envelope FORMAT = new Envelope("TMKA", 1);
    private static final int MOST_LOOKS = 16;

    void add() {
        if (!hasThisAddress()) {
            holder.put(ownName(), FORMAT.seal(main.fullAddress().toString().getBytes(StandardCharsets.UTF_8)));
        }
    }

    /** Whether one of them leads to this very store. */
    boolean leadHere() {
        return hasThisAddress()
                || main.scheduler()
                        .map(holder.list(folder, MOST_LOOKS), MOST_LOOKS, this::leadsHere)
                        .contains(true);
    }

    private boolean leadsHere(ObjectInfo entry) {
        try {
            ByteBuffer address = FORMAT.open(holder.get(entry.location()), entry.location());
            return main.lookAt(URI.create(StandardCharsets.UTF_8.decode(address).toString()))
                    == StorePlace.Sighting.ITSELF;
        } catch (DamagedObjectException unreadable) {
            return false;
        }
    }

    private boolean hasThisAddress() {
        return holder.stat(ownName()).isPresent();
    }

    private String ownName() {
        return folder + StorePlace.digestOf(main.fullAddress().toString());
    }
}
