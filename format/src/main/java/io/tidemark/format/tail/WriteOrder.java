package io.tidemark.format.tail;

/** A place in the order of all writes to a table. A key's write supersedes its rows at earlier places. */
public record WriteOrder(long instant, int part, int position) implements Comparable<WriteOrder> {
    /** After every write of this instant, and before any of the next. */
    public static WriteOrder endOf(long instant) {
        return new WriteOrder(instant, Integer.MAX_VALUE, Integer.MAX_VALUE);
    }

    WriteOrder previous() {
        return new WriteOrder(instant, part, position - 1);
    }

    @Override
    public int compareTo(WriteOrder other) {
        if (instant != other.instant) {
            return Long.compare(instant, other.instant);
        }
        return part != other.part ? Integer.compare(part, other.part) : Integer.compare(position, other.position);
    }
}
