package io.tidemark.engine.merge;

import io.tidemark.core.Heap;
import io.tidemark.core.HeapAccount;
import io.tidemark.format.schema.Rank;
import io.tidemark.timeline.state.Marker;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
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

    private interface Turn extends AutoCloseable {
        @Override
        void close();
    }

    /** It is fair, since a monitor would let work that goes step by step keep a commit waiting for all its steps. */
    private final Lock lock = new ReentrantLock(true);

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
    void recall(CommitWrites writes, int fromKey, int toKey, long[] rows, BitSet unknown) {
        try (var _ = turn()) {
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
    void noteBounds(List<Marker> rows) {
        try (var _ = turn()) {
            for (Marker row : closed ? List.<Marker>of() : rows) {
                Shard shard = shardWithRoom(row.high());
                int slot = shard.slotOf(row.high(), row.low());
                if (!shard.exact.get(slot) && (!shard.has(slot) || shard.rank(slot) < row.rank())) {
                    shard.put(row.high(), row.low(), row.rank(), false);
                    highestNoted = Math.max(highestNoted, row.rank());
                }
            }
        }
    }

    /** Once it has the bounds of all rows from before its term that are above this rank. */
    void lowerUnseenTo(long rank) {
        try (var _ = turn()) {
            unseen = hasForgotten ? unseen : Math.min(unseen, rank);
        }
    }

    /** Adds about so many of the highest entries to the list, and returns a bound for all other rows. */
    long highest(int count, List<Marker> found) {
        long floor = Rank.LEAST;
        for (int number = 0; number < shards.length; number++) {
            List<Marker> above = new ArrayList<>();
            floor = collect(number, floor, above);
            above.sort(Comparator.comparingLong(Marker::rank).reversed());
            int share = Math.min(above.size(), Math.ceilDiv(count, shards.length));
            floor = share < above.size() ? Math.max(floor, above.get(share).rank()) : floor;
            found.addAll(above.subList(0, share));
        }
        long bound = floor;
        found.removeIf(entry -> entry.rank() <= bound);
        return bound;
    }

    /** Adds a shard's entries that lie above the floor, which after the first shard are few. Returns the floor as it has raised it. */
    private long collect(int number, long floor, List<Marker> above) {
        try (var _ = turn()) {
            long bound = Math.max(floor, unseen);
            if (shards[number] instanceof Shard shard) {
                bound = Math.max(bound, shard.floor);
                for (int slot = 0; slot < shard.slots(); slot++) {
                    if (shard.rank(slot) > bound && shard.has(slot)) {
                        if (withholdsBounds && !shard.exact.get(slot)) {
                            bound = shard.rank(slot);
                        } else {
                            above.add(shard.entry(slot));
                        }
                    }
                }
            }
            return bound;
        }
    }

    /** Takes the ranks that a commit has left for those of these keys that it wrote. */
    void note(DigestTable keys, int fromKey, int toKey, BitSet written, long[] rows) {
        try (var _ = turn()) {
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
    }

    /** Any row may have been deleted, so its rank is only a bound from now on. */
    void doubt() {
        try (var _ = turn()) {
            withholdBounds();
            Arrays.stream(shards).filter(Objects::nonNull).forEach(shard -> shard.exact.clear());
        }
    }

    /** From now on {@link #highest} lists only the keys of rows that it knows to be live. */
    void withholdBounds() {
        try (var _ = turn()) {
            withholdsBounds = true;
        }
    }

    void forget(long greatest) {
        try (var _ = turn()) {
            Arrays.fill(shards, null);
            memory.close();
            unseen = greatest;
            hasForgotten = true;
        }
    }

    @Override
    public void close() {
        try (var _ = turn()) {
            closed = true;
            forget(Long.MAX_VALUE);
        }
    }

    private Turn turn() {
        lock.lock();
        return lock::unlock;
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
