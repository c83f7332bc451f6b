package io.tidemark.format.tail;

import io.tidemark.core.ErrorCode;
import io.tidemark.format.key.HashList;
import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.key.KeyLimit;
import io.tidemark.format.part.KeysRef;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Collects the record keys of one part, in row order. {@link KeySetFormat} has the layout. */
public final class KeySetBuilder {
    /** The most keys that one part may hold. */
    public static final int MAX_KEYS = 1 << 26;

    private static final long MAX_BYTES = 1L << 30;

    /** A reader holds a whole block, and written keys can fill this much. */
    private static final int MAX_BLOCK_BYTES = KeySetFormat.KEYS_PER_BLOCK * KeyLimit.MAX_BYTES;

    private boolean digesting;
    private final List<byte[]> blocks = new ArrayList<>();
    private final int[] openOffsets = new int[KeySetFormat.KEYS_PER_BLOCK + 1];
    private byte[] openBytes = new byte[64];
    private int openCount;
    private long[] hashes = new long[8];
    private int count;
    private long blockBytes;

    public KeySetBuilder() {
        this(false);
    }

    /** @param digesting for a {@linkplain KeysRef#digested digested} key set */
    public KeySetBuilder(boolean digesting) {
        this.digesting = digesting;
    }

    public void add(KeyBatch keys) {
        KeyLimit.check(keys).forEach(0, (position, bytes, start, end) -> add(bytes, start, end));
    }

    /** An import can bring longer keys than a write can. If they overfill a block, the set becomes {@link #digested}. */
    public void addDeleted(KeyBatch keys) {
        keys.forEach(0, (position, bytes, start, end) -> {
            if (!digesting && end - start > MAX_BLOCK_BYTES - openOffsets[openCount]) {
                digestAll();
            }
            add(bytes, start, end);
        });
    }

    public boolean digested() {
        return digesting;
    }

    private void digestAll() {
        closeBlock();
        List<byte[]> plain = List.copyOf(blocks);
        int all = count;
        blocks.clear();
        blockBytes = 0;
        count = 0;
        digesting = true;
        for (byte[] block : plain) {
            addDeleted(KeySetFormat.openBlock(block, Math.min(KeySetFormat.KEYS_PER_BLOCK, all - count), "new keys"));
        }
    }

    public int count() {
        return count;
    }

    public long[] hashes() {
        return Arrays.copyOf(hashes, count);
    }

    public byte[] finish() {
        closeBlock();
        ByteBuffer directory = KeySetFormat.allocate(blocks.size() * Long.BYTES);
        long end = 0;
        for (byte[] block : blocks) {
            end += block.length;
            directory.putLong(end);
        }
        ByteBuffer all = ByteBuffer.allocate(
                Math.toIntExact(KeySetFormat.hashesLength(count) + KeySetFormat.directoryLength(count) + end));
        all.put(HashList.seal(hashes, count)).put(KeySetFormat.DIRECTORY.seal(directory.array()));
        blocks.forEach(all::put);
        return all.array();
    }

    public void add(byte[] bytes, int start, int end) {
        long hash = KeyHash.of(bytes, start, end);
        if (digesting) {
            addDigest(hash, KeyDigest.of(bytes, start, end));
        } else {
            add(hash, bytes, start, end);
        }
    }

    /** Only for a digested set. */
    public void addDigest(long hash, KeyDigest digest) {
        add(hash, KeySetFormat.bytesOf(digest), 0, KeyDigest.BYTES);
    }

    private void add(long hash, byte[] bytes, int start, int end) {
        int used = openOffsets[openCount];
        int needed = used + end - start;
        if (count == MAX_KEYS || blockBytes + needed > MAX_BYTES) {
            throw ErrorCode.TOO_LARGE.error("Cannot put more than " + MAX_KEYS
                    + " record keys, or 1 GiB of them, in one part. Split the rows into several parts.");
        }
        if (count == hashes.length) {
            hashes = Arrays.copyOf(hashes, count * 2);
        }
        hashes[count++] = hash;
        if (needed > openBytes.length) {
            openBytes = Arrays.copyOf(openBytes, Math.max(needed, used * 2));
        }
        System.arraycopy(bytes, start, openBytes, used, end - start);
        openOffsets[++openCount] = needed;
        if (openCount == KeySetFormat.KEYS_PER_BLOCK) {
            closeBlock();
        }
    }

    private void closeBlock() {
        if (openCount > 0) {
            byte[] block = KeySetFormat.sealBlock(new KeyBatch(openBytes, openOffsets, openCount));
            blocks.add(block);
            blockBytes += block.length;
            openCount = 0;
        }
    }
}
