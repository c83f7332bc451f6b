package io.tidemark.timeline.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.pcollections.TreePMap;

/** Picks the receipts that go to the store, and takes them out of their buckets. */
final class OldReceipts {
    private static final int STRIDE = 3;

    private OldReceipts() {}

    static List<ReceiptKey> at(Receipts receipts, LongPredicate instants) {
        List<ReceiptKey> old = new ArrayList<>();
        receipts.buckets().forEach((number, bucket) -> {
            for (int i = 0; i < bucket.length; i += STRIDE) {
                if (instants.test(bucket[i + 2])) {
                    old.add(new ReceiptKey(number, bucket[i], bucket[i + 1]));
                }
            }
        });
        return old;
    }

    static Receipts without(Receipts receipts, List<ReceiptKey> keys) {
        TreePMap<Integer, long[]> buckets = receipts.buckets();
        Map<Integer, Set<ReceiptKey>> byBucket =
                keys.stream().collect(Collectors.groupingBy(ReceiptKey::bucket, Collectors.toSet()));
        for (Map.Entry<Integer, Set<ReceiptKey>> gone : byBucket.entrySet()) {
            int number = gone.getKey();
            long[] old = buckets.getOrDefault(number, new long[0]);
            long[] kept = new long[old.length];
            int length = 0;
            for (int i = 0; i < old.length; i += STRIDE) {
                if (!gone.getValue().contains(new ReceiptKey(number, old[i], old[i + 1]))) {
                    System.arraycopy(old, i, kept, length, STRIDE);
                    length += STRIDE;
                }
            }
            buckets = length == 0 ? buckets.minus(number) : buckets.plus(number, Arrays.copyOf(kept, length));
        }
        return new Receipts(buckets);
    }
}
