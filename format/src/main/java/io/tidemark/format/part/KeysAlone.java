package io.tidemark.format.part;

import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.store.Slice;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** An object that takes the place of a lost sidecar, and holds only its key set. */
public final class KeysAlone {
    private KeysAlone() {}

    /** Nothing unless the key set comes to lie just where readers expect it. */
    public static Optional<byte[]> encode(KeysRef place, byte[] keySet, ParquetSource data) {
        String location = place.slice().location();
        if (place.slice().equals(new Slice(location, 0, keySet.length))) {
            return Optional.of(keySet);
        }
        Sidecar sidecar = new Sidecar(place.count(), 0, 0, Map.of(Sidecar.KEYS, keySet), Set.of()).beside(data);
        return place.slice().equals(sidecar.slices(location).get(Sidecar.KEYS))
                ? Optional.of(sidecar.encode())
                : Optional.empty();
    }
}
