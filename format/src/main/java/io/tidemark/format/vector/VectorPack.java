package io.tidemark.format.vector;

import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.Twins;
import io.tidemark.store.Upload;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Many deletion vectors in one object, end to end. The timeline records where each lies. */
public final class VectorPack {
    /** A vector's stored form can be twenty times as large as the vector, so a longer pack is streamed. */
    static final int MOST_HELD_BYTES = 8 << 20;

    private final String location;
    private final ByteArrayOutputStream held = new ByteArrayOutputStream();
    private final List<DeletionVector> streamed = new ArrayList<>();
    private long length;

    public VectorPack(String location) {
        this.location = location;
    }

    /** Returns where the vector will be once the pack is written. */
    public Slice add(DeletionVector vector) {
        Slice slice = new Slice(location, length, vector.encodedLength());
        length += slice.length();
        if (length <= MOST_HELD_BYTES) {
            held.writeBytes(vector.encode());
        } else {
            streamed.add(vector);
        }
        return slice;
    }

    public void write(ObjectStore store) {
        if (streamed.isEmpty()) {
            Twins.put(store, location, held.toByteArray());
            return;
        }
        for (String copy : List.of(location, Twins.of(location))) {
            try (Upload upload = store.upload(copy)) {
                Consumer<byte[]> target = bytes -> upload.write(bytes, 0, bytes.length);
                target.accept(held.toByteArray());
                streamed.forEach(vector -> vector.encodeInto(target));
                upload.finish();
            }
        }
    }
}
