package io.tidemark.engine.lookup;

import java.util.Arrays;

/** An entry of a sorted index. Their order is the index's, and no upkeep changes it at an instant. */
@SuppressWarnings("ArrayRecordComponent")
record Entry(byte[] key, long address) implements Comparable<Entry> {

    @Override
    public int compareTo(Entry other) {
        int byKey = Arrays.compareUnsigned(key, other.key);
        return byKey != 0 ? byKey : Long.compare(address, other.address);
    }
}
