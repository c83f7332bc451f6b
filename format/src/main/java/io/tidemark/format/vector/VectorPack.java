package io.tidemark.format.vector;

import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import java.io.ByteArrayOutputStream;

/** Many deletion vectors in one object, end to end. The timeline records where each lies. */
public final class VectorPack {
    private final String location;
    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();

    public VectorPack(String location) {
        this.location = location;
    }

    /** Returns where the vector will be once the pack is written. */
    public Slice add(DeletionVector vector) {
        byte[] encoded = vector.encode();
        Slice slice = new Slice(location, bytes.size(), encoded.length);
        bytes.writeBytes(encoded);
        return slice;
    }

    public void write(ObjectStore store) {
        store.put(location, bytes.toByteArray());
    }
}
