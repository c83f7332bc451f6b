package io.tidemark.format.tail;

/** One key of a commit: the one at {@code position} in its part. */
public record TailEntry(PartKeys part, int position) {
    public WriteOrder order() {
        return new WriteOrder(part.instant(), part.part(), position);
    }

    boolean ignored() {
        return part.ignored() != null && part.ignored().has(position);
    }
}
