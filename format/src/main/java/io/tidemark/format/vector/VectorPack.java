package io.tidemark.format.vector;

import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.Twins;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Many deletion vectors in one object, end to end. The timeline records where each lies. */
public final class VectorPack {
    private final String location;
    private final List<byte[]> vectors = new ArrayList<>();
    private int length;

    public VectorPack(String location) {
        this.location = location;
    }

    /** Returns where the vector will be once the pack is written. */
    public Slice add(DeletionVector vector) {
        byte[] encoded = vector.encode();
        Slice slice = new Slice(location, length, encoded.length);
        vectors.add(encoded);
        length = Math.addExact(length, encoded.length);
        return slice;
    }

    public void write(ObjectStore store) {
        // A huge file's vector comes alone, and a copy of it might not fit.
        Twins.put(store, location, vectors.size() == 1 ? vectors.get(0) : joined());
    }

    private byte[] joined() {
        ByteBuffer all = ByteBuffer.allocate(length);
        vectors.forEach(all::put);
        return all.array();
    }
}
