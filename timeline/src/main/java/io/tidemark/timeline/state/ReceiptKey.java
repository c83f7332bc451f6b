package io.tidemark.timeline.state;

import java.util.Comparator;

/** A name's digest in {@link Receipts}. Its last 128 bits stand for it on the store, and give the order. */
public record ReceiptKey(int bucket, long high, long low) {
    public static final Comparator<ReceiptKey> ORDER =
            Comparator.comparingLong(ReceiptKey::high).thenComparingLong(ReceiptKey::low);

    public static ReceiptKey of(String name) {
        Receipts.Digest digest = Receipts.Digest.of(name);
        return new ReceiptKey(digest.bucket(), digest.high(), digest.low());
    }
}
