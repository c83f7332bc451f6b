package io.tidemark.format.run;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads what {@link HashEncoder} writes. */
final class HashBlock extends Block {
    long[] hashes = {};

    @Override
    Block sibling() {
        return new HashBlock();
    }

    @Override
    void decode(byte[] bytes, int start, int entries, Cut from, @Nullable Cut to) {
        long lowest = HashCuts.hash(from);
        long highest = to == null ? HashCuts.HIGHEST : HashCuts.hash(to);
        size = 0;
        int at = start;
        for (int left = entries; left > 0 && firstHash(bytes, at) <= highest; left -= Bits.GROUP) {
            int count = Math.min(left, Bits.GROUP);
            int next = Bits.skipGroup(bytes, Bits.skipGroup(bytes, at + HashCuts.BYTES, count), count);
            if (left == count || firstHash(bytes, next) >= lowest) {
                decodeGroup(bytes, at, count, entries);
            }
            at = next;
        }
    }

    private static long firstHash(byte[] bytes, int group) {
        return Bits.getLong(bytes, group) & HashCuts.HIGHEST;
    }

    private void decodeGroup(byte[] bytes, int start, int count, int entries) {
        if (hashes.length < size + count) {
            hashes = Arrays.copyOf(hashes, Math.min(entries, 2 * size + count));
            ordinals = Arrays.copyOf(ordinals, hashes.length);
        }

        int ordinalsStart = Bits.readStream(bytes, start + HashCuts.BYTES, hashes, size, size + count);
        Bits.readStream(bytes, ordinalsStart, ordinals, size, size + count);
        long hash = firstHash(bytes, start);
        for (int i = 0; i < count; i++) {
            hash += hashes[size + i];
            hashes[size + i] = hash;
        }
        size += count;
    }

    @Override
    int rank(Cut cut) {
        long hash = HashCuts.hash(cut);
        return Search.first(0, size, entry -> reaches(entry, hash, cut));
    }

    @Override
    int rankFrom(int next, Cut cut) {
        long hash = HashCuts.hash(cut);
        return Search.firstByWalking(next, size, entry -> reaches(entry, hash, cut));
    }

    private boolean reaches(int entry, long hash, Cut cut) {
        return hashes[entry] > hash || (hashes[entry] == hash && ordinals[entry] >= cut.ordinal());
    }

    @Override
    long keyHash(int entry) {
        return hashes[entry];
    }

    @Override
    Cut cutAt(int entry) {
        return HashCuts.cut(hashes[entry], ordinals[entry]);
    }

    @Override
    void removeDropped() {
        int kept = 0;
        for (int i = 0; i < size; i++) {
            long ordinal = ordinals[i];
            hashes[kept] = hashes[i];
            ordinals[kept] = ordinal;
            kept += (int) (~ordinal >>> 63);
        }
        size = kept;
    }
}
