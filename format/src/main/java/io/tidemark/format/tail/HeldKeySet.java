package io.tidemark.format.tail;

import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.part.KeysRef;
import java.util.Arrays;
import java.util.List;

/** A part's key set whose stored bytes are at hand. */
public final class HeldKeySet {
    private final KeysRef keys;
    private final KeyBlocks blocks;

    public HeldKeySet(KeysRef keys, byte[] stored) {
        this.keys = keys;
        this.blocks = new KeyBlocks(
                keys,
                Arrays.copyOfRange(stored, (int) KeySetFormat.hashesLength(keys.count()), stored.length),
                keys.slice().location());
    }

    /** The two halves of each key's digest, in row order. */
    public long[] digests() {
        long[] halves = new long[2 * keys.count()];
        for (int block = 0; block < KeySetFormat.blocks(keys.count()); block++) {
            blocks.open(block, blocks.all(), 0)
                    .forEach(block * KeySetFormat.KEYS_PER_BLOCK, (position, bytes, start, end) -> {
                        KeyDigest digest =
                                keys.digested() ? KeySetFormat.digestAt(bytes, start) : KeyDigest.of(bytes, start, end);
                        halves[2 * position] = digest.high();
                        halves[2 * position + 1] = digest.low();
                    });
        }
        return halves;
    }

    /** As {@link KeySetReader#keys(KeysRef, int[])}. */
    public List<byte[]> keys(int[] positions) {
        return blocks.keys(positions);
    }
}
