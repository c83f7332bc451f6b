package io.tidemark.engine.merge;

import io.tidemark.core.Heap;
import io.tidemark.core.HeapAccount;
import io.tidemark.format.schema.Rank;
import io.tidemark.timeline.state.Marker;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The ranks of the live rows that are newest, so that a write which is about on time needs no read of the table. The lowest ranks
 * give way first, so a row from a clock that is years ahead costs one entry. Of every other key it knows a bound.
 */
final class RecentRanks implements AutoCloseable {
    /** Growing or thinning one takes under a millisecond. */
    private static final int SLOTS_PER_SHARD = 1 << 14;

    private static final int LEAST_SLOTS = 4;
    private static final int WORDS = 3;
    private static final int KEYS_FETCHED_AHEAD = 128;

    private final Heap.Claim memory;
    private final @Nullable Shard[] shards;
    private final int mostSlots;
    private boolean closed;

    /** No row that it has not been told of has a greater rank. */
    private long unseen;

    private boolean hasForgotten;

    /** An entry that is only a bound may be that of an erased key, which must not be stored again. */
    private boolean withholdsBounds;

    private long highestNoted = Rank.LEAST;

    /** Keeps the compiler from dropping the reads of {@link #fetchAhead}. */
    @SuppressWarnings("UnusedVariable")
    private long fetched;

    /** @param greatest of all the rows that it will not be told of */
    RecentRanks(Heap heap, long mostKeys, long greatest) {
        long slots = Math.max(LEAST_SLOTS, mostKeys + mostKeys / 3);
        this.memory = heap.claim(HeapAccount.RECENT_RANKS);
        this.shards = new Shard[Math.clamp(slots / SLOTS_PER_SHARD, 1, 1 << 12)];
        this.mostSlots = Math.clamp(slots / shards.length, LEAST_SLOTS, 1 << 24);
        this.unseen = greatest;
    }

    /**
     * Sets the rank of each key's live row, where that makes a difference to its writes. Notes the keys of which only the table
     * can tell.
     */
    synchronized void recall(CommitWrites writes, int fromKey, int toKey, long[] rows, BitSet unknown) {
        DigestTable keys = writes.keys();
        int fetchedTo = fromKey;
        for (int key = fromKey; key < toKey; key++) {
            long unaffected = writes.unaffectedByRowsUpTo(key);
            if (unaffected >= Math.max(unseen, highestNoted)) {
                continue;
            }
            if (key >= fetchedTo) {
                fetchedTo = fetchAhead(keys, key, toKey);
            }
            Shard shard = shardOf(keys.high(key));
            int slot = shard.slotOf(keys.high(key), keys.low(key));
            long bound = boundAt(shard, slot);
            if (bound > unaffected) {
                if (shard.exact.get(slot)) {
                    rows[key] = bound;
                } else {
                    unknown.set(key);
                }
            }
        }
    }

    /** Nearly every slot is outside the processor's caches, and reads that nothing branches on wait for memory side by side. */
    private int fetchAhead(DigestTable keys, int fromKey, int toKey) {
        int end = Math.min(toKey, fromKey + KEYS_FETCHED_AHEAD);
        long sum = 0;
        for (int key = fromKey; key < end; key++) {
            sum += shardOf(keys.high(key)).touch(keys.low(key));
        }
        fetched = sum;
        return end;
    }

    private long boundAt(Shard shard, int slot) {
        if (shard.exact.get(slot)) {
            return shard.rank(slot);
        }
        return Math.max(Math.max(unseen, shard.floor), shard.has(slot) ? shard.rank(slot) : Rank.LEAST);
    }

    /** Tells it of rows from before its term, which may have been replaced since. */
    synchronized void noteBounds(List<Marker> rows) {
        for (Marker row : closed ? List.<Marker>of() : rows) {
            Shard shard = shardWithRoom(row.high());
            int slot = shard.slotOf(row.high(), row.low());
            if (!shard.exact.get(slot) && (!shard.has(slot) || shard.rank(slot) < row.rank())) {
                shard.put(row.high(), row.low(), row.rank(), false);
                highestNoted = Math.max(highestNoted, row.rank());
            }
        }
    }

    /** Once it has the bounds of all rows from before its term that are above this rank. */
    synchronized void lowerUnseenTo(long rank) {
        unseen = hasForgotten ? unseen : Math.min(unseen, rank);
    }

    /** Adds about so many of the highest entries to the list, and returns a bound for all other rows. */
    long highest(int count, List<Marker> found) {
        long floor;
        synchronized (this) {
            floor = unseen;
        }
        for (int number = 0; number < shards.length; number++) {
            floor = Math.max(floor, highestOf(number, Math.ceilDiv(count, shards.length), found));
        }
        long bound = floor;
        found.removeIf(entry -> entry.rank() <= bound);
        return bound;
    }

    private synchronized long highestOf(int number, int count, List<Marker> found) {
        if (!(shards[number] instanceof Shard shard)) {
            return unseen;
        }
        long[] ranks = shard.filledSlots().mapToLong(shard::rank).sorted().toArray();
        long floor = Math.max(
                Math.max(unseen, shard.floor), ranks.length > count ? ranks[ranks.length - count - 1] : Rank.LEAST);
        long bound = shard.filledSlots()
                .filter(slot -> withholdsBounds && !shard.exact.get(slot))
                .mapToLong(shard::rank)
                .reduce(floor, Math::max);
        shard.filledSlots()
                .filter(slot -> shard.rank(slot) > bound)
                .mapToObj(shard::entry)
                .forEach(found::add);
        return bound;
    }

    /** Takes the ranks that a commit has left for those of these keys that it wrote. */
    synchronized void note(DigestTable keys, int fromKey, int toKey, BitSet written, long[] rows) {
        int fetchedTo = fromKey;
        for (int key = fromKey; key < toKey && !closed; key++) {
            if (written.get(key)) {
                if (key >= fetchedTo) {
                    fetchedTo = fetchAhead(keys, key, toKey);
                }
                highestNoted = Math.max(highestNoted, rows[key]);
                shardWithRoom(keys.high(key)).put(keys.high(key), keys.low(key), rows[key], true);
            }
        }
    }

    /** Any row may have been deleted, so its rank is only a bound from now on. */
    synchronized void doubt() {
        withholdBounds();
        Arrays.stream(shards).filter(Objects::nonNull).forEach(shard -> shard.exact.clear());
    }

    /** From now on {@link #highest} lists only the keys of rows that it knows to be live. */
    synchronized void withholdBounds() {
        withholdsBounds = true;
    }

    synchronized void forget(long greatest) {
        Arrays.fill(shards, null);
        memory.close();
        unseen = greatest;
        hasForgotten = true;
    }

    @Override
    public synchronized void close() {
        closed = true;
        forget(Long.MAX_VALUE);
    }

    private Shard shardOf(long high) {
        int number = (int) Math.unsignedMultiplyHigh(high, shards.length);
        Shard shard = shards[number];
        if (shard == null) {
            shard = new Shard();
            shards[number] = shard;
        }
        return shard;
    }

    private Shard shardWithRoom(long high) {
        Shard shard = shardOf(high);
        if (shard.isFull()) {
            makeRoom(shard);
        }
        return shard;
    }

    private void makeRoom(Shard shard) {
        int larger = Math.min(mostSlots, 2 * shard.slots());
        long moreBytes = (long) (larger - shard.slots()) * WORDS * Long.BYTES;
        if (moreBytes > 0 && memory.raiseTo(memory.bytes() + moreBytes, 0)) {
            shard.rebuild(larger, _ -> true);
        } else {
            long cut = shard.lowRank();
            shard.floor = Math.max(shard.floor, cut);
            shard.rebuild(shard.slots(), rank -> rank > cut);
        }
    }

    /** A hash table whose entries are a digest's halves and a rank. */
    private static final class Shard {
        private static final int SAMPLES = 64;

        /** No entry that has given way had a greater rank. */
        long floor = Rank.LEAST;

        BitSet exact = new BitSet();
        private long[] words = new long[LEAST_SLOTS * WORDS];
        private int count;

        int slots() {
            return words.length / WORDS;
        }

        boolean isFull() {
            return count >= slots() - slots() / 4;
        }

        boolean has(int slot) {
            return (words[slot * WORDS] | words[slot * WORDS + 1]) != 0;
        }

        long rank(int slot) {
            return words[slot * WORDS + 2];
        }

        Marker entry(int slot) {
            return new Marker(words[slot * WORDS], words[slot * WORDS + 1], rank(slot));
        }

        IntStream filledSlots() {
            return IntStream.range(0, slots()).filter(this::has);
        }

        long touch(long low) {
            int slot = homeOf(low);
            return words[slot * WORDS] + rank(slot) + (exact.get(slot) ? 1 : 0);
        }

        private int homeOf(long low) {
            return (int) Math.unsignedMultiplyHigh(low, slots());
        }

        int slotOf(long high, long low) {
            int slot = homeOf(low);
            while (has(slot) && (words[slot * WORDS] != high || words[slot * WORDS + 1] != low)) {
                slot = slot + 1 == slots() ? 0 : slot + 1;
            }
            return slot;
        }

        void put(long high, long low, long rank, boolean isExact) {
            int slot = slotOf(high, low);
            count += has(slot) ? 0 : 1;
            words[slot * WORDS] = high;
            words[slot * WORDS + 1] = low;
            words[slot * WORDS + 2] = rank;
            exact.set(slot, isExact);
        }

        /** About a quarter of the entries have at most this rank. */
        long lowRank() {
            long[] some =
                    filledSlots().limit(SAMPLES).mapToLong(this::rank).sorted().toArray();
            return some[some.length / 4];
        }

        void rebuild(int slots, LongPredicate keeps) {
            long[] old = words;
            BitSet wereExact = exact;
            words = new long[slots * WORDS];
            exact = new BitSet(slots);
            count = 0;
            for (int at = 0; at < old.length; at += WORDS) {
                if ((old[at] | old[at + 1]) != 0 && keeps.test(old[at + 2])) {
                    put(old[at], old[at + 1], old[at + 2], wereExact.get(at / WORDS));
                }
            }
        }
    }
}
