package io.tidemark.format.vector;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.format.key.DigestRows;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.Twins;
import java.io.ByteArrayOutputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a {@link DeleteLogShard}. Digests lie apart, since only a reader that meets a doubt needs them.
 *
 * <pre>
 * shard     = directory block* digests*
 * directory = envelope "TMDD" (firstAddress:i64le * n, end:u32le * 2n)   the end of each block, then of each digests
 * block     = envelope "TMDB" (base:varint (gap:varint age:varint)*)      256 deletes, or fewer in the last
 * digests   = envelope "TMDG" ((high:i64le low:i64le)*)                   one for each doubt of its block
 * </pre>
 *
 * A gap is from the address before, or from the block's first. An age is twice the instant less the base, plus one for a doubt.
 */
final class DeleteLogFormat {
    private static final Envelope DIRECTORY = new Envelope("TMDD", 1);
    private static final Envelope BLOCK = new Envelope("TMDB", 1);
    private static final Envelope DIGESTS = new Envelope("TMDG", 1);
    static final int BLOCK_DELETES = 256;
    private static final int DIRECTORY_BYTES_PER_BLOCK = Long.BYTES + 2 * Integer.BYTES;
    private static final int MOST_HEAD_BYTES = 512 << 10;
    private static final int SAMPLES = 16;

    /** Takes a delete. {@code doubt} is its place among the block's digests, or -1. */
    interface Visitor {
        void visit(long address, long instant, int doubt);
    }

    /** A shard's first bytes. Its sections are numbered: the blocks, and then their digests. */
    @SuppressWarnings("ArrayRecordComponent")
    record Head(DeleteLogShard shard, byte[] bytes, long[] firstAddresses, int[] ends) {
        static Head parse(DeleteLogShard shard, byte[] bytes) {
            int blocks = blocks(shard.deletes());
            ByteBuffer body = DIRECTORY.open(
                    Arrays.copyOf(bytes, directoryLength(blocks)), shard.slice().location());
            Head head = new Head(shard, bytes, new long[blocks], new int[2 * blocks]);
            body.asLongBuffer().get(head.firstAddresses);
            body.position(blocks * Long.BYTES).asIntBuffer().get(head.ends);
            for (int section = 0; section < 2 * blocks; section++) {
                if (head.ends[section] <= head.start(section)
                        || head.ends[section] > shard.slice().length()) {
                    throw head.malformed(null);
                }
            }
            // Damage must not be cached, or it would outlast a repair.
            for (int section = 0; section < 2 * blocks && head.holds(section); section++) {
                head.open(section, head.copyOf(section));
            }
            return head;
        }

        Head of(DeleteLogShard same) {
            return new Head(same, bytes, firstAddresses, ends);
        }

        int digestsOf(int block) {
            return firstAddresses.length + block;
        }

        Slice sliceOf(int section) {
            return shard.slice().slice(start(section), ends[section] - start(section));
        }

        boolean holds(int section) {
            return ends[section] <= bytes.length;
        }

        byte[] copyOf(int section) {
            return Arrays.copyOfRange(bytes, start(section), ends[section]);
        }

        ByteBuffer open(int section, byte[] sealed) {
            return (section < firstAddresses.length ? BLOCK : DIGESTS)
                    .open(sealed, shard.slice().location());
        }

        void visit(int block, ByteBuffer body, Visitor visitor) {
            try {
                long base = Varints.read(body);
                long address = firstAddresses[block];
                for (int doubts = 0; body.hasRemaining(); ) {
                    address += Varints.read(body);
                    long age = Varints.read(body);
                    visitor.visit(address, shard.instantOf(base + (age >>> 1)), (age & 1) == 0 ? -1 : doubts++);
                }
            } catch (BufferUnderflowException e) {
                throw malformed(e);
            }
        }

        KeyDigest digest(ByteBuffer digests, int doubt) {
            int at = doubt * KeyDigest.BYTES;
            if (at + KeyDigest.BYTES > digests.limit()) {
                throw malformed(null);
            }
            return new KeyDigest(digests.getLong(at), digests.getLong(at + Long.BYTES));
        }

        private DamagedObjectException malformed(@Nullable Throwable cause) {
            return new DamagedObjectException(shard.slice().location(), "its deletes are malformed", cause);
        }

        private int start(int section) {
            return section == 0 ? directoryLength(firstAddresses.length) : ends[section - 1];
        }
    }

    private DeleteLogFormat() {}

    /** The rows are sorted, and there is at least one. */
    static DeleteLogShard write(DigestRows deletes, ObjectStore store, String location) {
        int blocks = blocks(deletes.size());
        byte[][] sections = new byte[2 * blocks][];
        for (int block = 0; block < blocks; block++) {
            int from = block * BLOCK_DELETES;
            int to = Math.min(deletes.size(), from + BLOCK_DELETES);
            sections[block] = sealBlock(deletes, from, to);
            sections[blocks + block] = sealDigests(deletes, from, to);
        }
        int[] ends = new int[sections.length];
        for (int i = 0; i < ends.length; i++) {
            ends[i] = (i == 0 ? directoryLength(blocks) : ends[i - 1]) + sections[i].length;
        }
        ByteBuffer all = ByteBuffer.allocate(ends[ends.length - 1]);
        all.put(DIRECTORY.seal(blocks * DIRECTORY_BYTES_PER_BLOCK, body -> {
            IntStream.range(0, blocks).forEach(block -> body.putLong(deletes.key(block * BLOCK_DELETES)));
            Arrays.stream(ends).forEach(body::putInt);
        }));
        Arrays.stream(sections).forEach(all::put);
        Twins.put(store, location, all.array());
        int headLength = IntStream.of(all.capacity(), ends[blocks - 1])
                .filter(length -> length <= MOST_HEAD_BYTES)
                .findFirst()
                .orElse(directoryLength(blocks));
        List<Long> samples = LongStream.rangeClosed(0, SAMPLES)
                .map(sample -> deletes.key((int) (sample * (deletes.size() - 1) / SAMPLES)))
                .distinct()
                .boxed()
                .toList();
        return new DeleteLogShard(new Slice(location, 0, all.capacity()), headLength, deletes.size(), samples);
    }

    private static byte[] sealBlock(DigestRows deletes, int from, int to) {
        long base = IntStream.range(from, to).mapToLong(deletes::value).min().orElseThrow();
        ByteArrayOutputStream body = new ByteArrayOutputStream(BLOCK_DELETES * Long.BYTES);
        Varints.write(body, base);
        for (int row = from; row < to; row++) {
            Varints.write(body, row == from ? 0 : deletes.key(row) - deletes.key(row - 1));
            Varints.write(
                    body,
                    (deletes.value(row) - base) << 1 | (deletes.digest(row).equals(KeyDigest.NONE) ? 0 : 1));
        }
        return BLOCK.seal(body.toByteArray());
    }

    private static byte[] sealDigests(DigestRows deletes, int from, int to) {
        ByteBuffer body = ByteBuffer.allocate((to - from) * KeyDigest.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        for (int row = from; row < to; row++) {
            KeyDigest digest = deletes.digest(row);
            if (!digest.equals(KeyDigest.NONE)) {
                body.putLong(digest.high()).putLong(digest.low());
            }
        }
        return DIGESTS.seal(Arrays.copyOf(body.array(), body.position()));
    }

    private static int blocks(int deletes) {
        return (deletes + BLOCK_DELETES - 1) / BLOCK_DELETES;
    }

    private static int directoryLength(int blocks) {
        return Envelope.OVERHEAD_BYTES + blocks * DIRECTORY_BYTES_PER_BLOCK;
    }
}
