package io.tidemark.engine.merge;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Heap;
import io.tidemark.core.HeapAccount;
import io.tidemark.format.part.OfferedPart;
import io.tidemark.format.part.RankedKeys;
import io.tidemark.format.part.Ranks;
import io.tidemark.format.schema.Rank;
import io.tidemark.timeline.state.Marker;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RoaringBitmap;

/** The rows and deletes of one commit to a table with {@code latest_by}, numbered in the commit's order and grouped by key. */
public final class CommitWrites {
    /** With its {@link Verdicts}, and with what the commit's parts hold. */
    private static final long BYTES_PER_WRITE = 100;

    private static final int END = -1;

    private final DigestTable keys;
    private final int[] partStarts;
    private final long[] ranks;
    private final BitSet deletes = new BitSet();
    private final BitSet unranked = new BitSet();

    /** The deletes that only make room for a row of this commit. */
    private final BitSet ofUpserts = new BitSet();

    private final int[] firstOfKey;
    private final int[] nextOfKey;

    /** By key, the rank of the marker that it leaves. Empty if it leaves none at all. */
    private final long[] markers;

    private long greatest = Rank.LEAST;

    /** @param byEqualityDeletes its writer deletes each key before it writes the key's row, as Flink does */
    public CommitWrites(List<OfferedPart> parts, boolean byEqualityDeletes) {
        this.partStarts = new int[parts.size() + 1];
        for (int part = 0; part < parts.size(); part++) {
            partStarts[part + 1] =
                    partStarts[part] + rankedKeysOf(parts.get(part)).ranks().values().length;
        }
        int count = partStarts[parts.size()];
        this.keys = new DigestTable(count);
        this.ranks = new long[count];
        this.firstOfKey = new int[count];
        this.nextOfKey = new int[count];
        for (int part = 0; part < parts.size(); part++) {
            noteKinds(parts.get(part), partStarts[part]);
        }
        this.markers = new long[deletes.equals(unranked) ? 0 : count];
        Arrays.fill(firstOfKey, END);
        Arrays.fill(markers, Rank.LEAST);
        BitSet haveRows = new BitSet();
        for (int part = parts.size() - 1; part >= 0; part--) {
            long[] digests = rankedKeysOf(parts.get(part)).digests();
            for (int position = digests.length / 2 - 1; position >= 0; position--) {
                int write = partStarts[part] + position;
                int key = keys.add(digests[2 * position], digests[2 * position + 1]);
                nextOfKey[write] = firstOfKey[key];
                firstOfKey[key] = write;
                if (!deletes.get(write)) {
                    haveRows.set(key);
                    greatest = Math.max(greatest, ranks[write]);
                } else if (!unranked.get(write)) {
                    markers[key] = Math.max(markers[key], ranks[write]);
                } else if (byEqualityDeletes && haveRows.get(key)) {
                    ofUpserts.set(write);
                }
            }
        }
    }

    /** Returns the memory that a commit of so many rows and deletes takes, or throws if no such commit fits. */
    public static long requireRoomFor(long writes) {
        long most = Math.min(1 << 28, Heap.OF_PROCESS.sizeOf(HeapAccount.ALL) / 3 / BYTES_PER_WRITE);
        if (writes > most) {
            throw ErrorCode.TOO_LARGE.error(
                    "Cannot commit more than " + most + " rows at once to a table with latest_by, since"
                            + " their keys would take over a third of the server's heap. Split them into several commits, in any order.");
        }
        return writes * BYTES_PER_WRITE;
    }

    private static RankedKeys rankedKeysOf(OfferedPart part) {
        return Objects.requireNonNull(part.ranked());
    }

    private void noteKinds(OfferedPart part, int start) {
        Ranks ofPart = rankedKeysOf(part).ranks();
        System.arraycopy(ofPart.values(), 0, ranks, start, ofPart.values().length);
        deletes.set(start, start + ofPart.values().length, part.part().data() == null);
        ofPart.unranked().forEach((int position) -> unranked.set(start + position));
    }

    public DigestTable keys() {
        return keys;
    }

    /** Of its rows' ranks. */
    public long greatest() {
        return greatest;
    }

    /** Those that it leaves, in the order of their keys. */
    public List<Marker> markers() {
        return IntStream.range(0, keys.count())
                .filter(key -> markerOf(key) != Rank.LEAST)
                .mapToObj(key -> new Marker(keys.high(key), keys.low(key), markers[key]))
                .sorted(Marker.BY_KEY)
                .toList();
    }

    long markerOf(int key) {
        return markers.length == 0 ? Rank.LEAST : markers[key];
    }

    /** A live row of at most this rank makes no difference to the key's writes. */
    long unaffectedByRowsUpTo(int key) {
        long least = Long.MAX_VALUE;
        for (int write = firstOfKey[key];
                write != END && (!unranked.get(write) || ofUpserts.get(write));
                write = nextOfKey[write]) {
            least = unranked.get(write) ? least : Math.min(least, ranks[write]);
        }
        return least;
    }

    /** The same for a marker. */
    long unaffectedByMarkersUpTo(int key) {
        long least = Long.MAX_VALUE;
        for (int write = firstOfKey[key]; write != END; write = nextOfKey[write]) {
            least = deletes.get(write) ? least : Math.min(least, ranks[write]);
        }
        return least;
    }

    /** Shows a key's writes to the rule, notes which it ignores, and returns whether it admits any. */
    boolean judge(int key, MergeRule rule, BitSet ignored) {
        boolean any = false;
        boolean anyRow = false;
        for (int write = firstOfKey[key]; write != END; write = nextOfKey[write]) {
            boolean admitted = !deletes.get(write)
                    ? rule.admitsRow(ranks[write])
                    : unranked.get(write)
                            ? !ofUpserts.get(write) && rule.admitsDelete()
                            : rule.admitsDelete(ranks[write]);
            if (admitted == ignored.get(write)) {
                ignored.flip(write);
            }
            any |= admitted;
            anyRow |= admitted && !deletes.get(write);
        }
        // Such a delete shares the fate of its rows. One that is admitted replaces the key's row anyway.
        for (int write = firstOfKey[key]; write != END && ofUpserts.get(write); write = nextOfKey[write]) {
            ignored.set(write, !anyRow);
        }
        return any;
    }

    /** By part, the positions of one write of each of these keys. */
    public Map<Integer, int[]> firstWritesOf(BitSet someKeys) {
        BitSet writes = new BitSet();
        // The key set of deletes with no rank may hold only digests.
        someKeys.stream().forEach(key -> {
            int write = firstOfKey[key];
            while (unranked.get(write)) {
                write = nextOfKey[write];
            }
            writes.set(write);
        });
        return byPart(writes, RoaringBitmap::toArray);
    }

    /** It leaves out the parts that have none of the writes. */
    <T> Map<Integer, T> byPart(BitSet writes, Function<RoaringBitmap, T> form) {
        Map<Integer, T> all = new TreeMap<>();
        for (int part = 0; part + 1 < partStarts.length; part++) {
            BitSet own = writes.get(partStarts[part], partStarts[part + 1]);
            if (!own.isEmpty()) {
                all.put(part, form.apply(BitSetUtil.bitmapOf(own)));
            }
        }
        return all;
    }
}
