package io.tidemark.timeline.state;

import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;
import java.util.stream.IntStream;

/** Names with their digests for {@link Receipts}, so that a large import is hashed once, and before the table's lock. */
public final class HashedNames extends AbstractList<String> implements RandomAccess {
    private final List<String> names;
    private final List<Receipts.Digest> digests;
    private final int[] byBucket;

    private HashedNames(List<String> names) {
        this.names = List.copyOf(names);
        this.digests = names.stream().map(Receipts.Digest::of).toList();
        this.byBucket = IntStream.range(0, names.size())
                .mapToLong(place -> (long) digests.get(place).bucket() << Integer.SIZE | place)
                .sorted()
                .mapToInt(bucketAndPlace -> (int) bucketAndPlace)
                .toArray();
    }

    public static HashedNames of(List<String> names) {
        return names instanceof HashedNames hashed ? hashed : new HashedNames(names);
    }

    @Override
    public String get(int place) {
        return names.get(place);
    }

    @Override
    public int size() {
        return names.size();
    }

    Receipts.Digest digest(int place) {
        return digests.get(place);
    }

    /** The places in the order of their buckets, and in their own within one. */
    int[] byBucket() {
        return byBucket;
    }
}
