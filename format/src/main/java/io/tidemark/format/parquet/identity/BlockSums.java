package io.tidemark.format.parquet.identity;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.footer.StoredFile;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.wrapper.ForwardingStore;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A checksum of each block of a file whose pages have none. They are taken from bytes that match the file's digest, and
 * so let that digest vouch for a part of the file.
 *
 * <pre>body = digest:32 crc32c:u32le*</pre>
 */
public final class BlockSums {
    /** Up to this size a reader takes the sums itself. Those of a larger file are stored. */
    public static final int SMALL_FILE_BYTES = 4 << 20;

    private static final Envelope ENVELOPE = new Envelope("TMBS", 1);
    private static final int LEAST_BLOCK_BYTES = 4 << 10;
    private static final int MOST_BLOCKS = 16 << 10;
    private static final int READ_BYTES = 1 << 20;

    private final ParquetSource file;
    private final int blockBytes;
    private final int[] sums;
    private String digest;

    private BlockSums(ParquetSource file) {
        this.file = file;
        this.digest = Objects.requireNonNullElse(file.digest(), "");
        this.blockBytes =
                Math.toIntExact(Math.max(LEAST_BLOCK_BYTES, 2 * Long.highestOneBit(file.size() / MOST_BLOCKS)));
        this.sums = new int[blockOf(file.size() - 1) + 1];
    }

    /** Reads the whole file. Empty if its bytes are not those of its digest. */
    public static Optional<BlockSums> take(ObjectStore store, ParquetSource file) {
        return Optional.of(take(store, file, riding -> {})).filter(sums -> sums.digest.equals(file.digest()));
    }

    /**
     * Reads the whole file once, for its sums and its digest.
     *
     * @param reader gets the file. What it reads in ascending order costs no further request.
     */
    public static BlockSums take(ObjectStore store, ParquetSource file, Consumer<StoredFile> reader) {
        Pass pass = new BlockSums(file).new Pass(store);
        reader.accept(new StoredFile(pass, file.location(), file.etag()));
        return pass.finish();
    }

    private final class Pass extends ForwardingStore {
        private final MessageDigest hash = ContentDigest.start();
        private byte[] step = {};
        private long stepStart;

        Pass(ObjectStore store) {
            super(store);
        }

        @Override
        public void read(Slice slice, @Nullable String etag, byte[] target, int targetOffset) {
            long end = slice.offset() + slice.length();
            if (slice.offset() < stepStart || end > file.size()) {
                super.read(slice, etag, target, targetOffset);
                return;
            }
            for (long at = slice.offset(); at < end; ) {
                advanceTo(at);
                int count = (int) (Math.min(end, stepStart + step.length) - at);
                System.arraycopy(
                        step, (int) (at - stepStart), target, targetOffset + (int) (at - slice.offset()), count);
                at += count;
            }
        }

        private void advanceTo(long offset) {
            while (stepStart + step.length <= offset) {
                stepStart += step.length;
                step = inner.read(
                        new Slice(file.location(), stepStart, Math.min(readBytes(), file.size() - stepStart)),
                        file.etag());
                hash.update(step);
                for (int at = 0; at < step.length; at += blockBytes) {
                    sums[blockOf(stepStart + at)] = Envelope.checksum(step, at, Math.min(blockBytes, step.length - at));
                }
            }
        }

        BlockSums finish() {
            advanceTo(file.size() - 1);
            digest = ContentDigest.finish(hash);
            return BlockSums.this;
        }
    }

    /** That of the bytes which were summed. */
    public String digest() {
        return digest;
    }

    public static BlockSums decode(byte[] sealed, String location, ParquetSource file) {
        BlockSums stored = new BlockSums(file);
        ByteBuffer body = ENVELOPE.open(sealed, location);
        byte[] digest = stored.digestBytes();
        if (body.remaining() != digest.length + stored.sizeInBytes()
                || !body.slice(0, digest.length).equals(ByteBuffer.wrap(digest))) {
            throw new DamagedObjectException(location, "it is not about " + file.location());
        }
        body.position(digest.length).asIntBuffer().get(stored.sums);
        return stored;
    }

    public byte[] encode() {
        byte[] digest = digestBytes();
        return ENVELOPE.seal(digest.length + sizeInBytes(), body -> {
            body.put(digest);
            for (int sum : sums) {
                body.putInt(sum);
            }
        });
    }

    public int sizeInBytes() {
        return sums.length * Integer.BYTES;
    }

    /** How much to hold at a time, in whole blocks. */
    int readBytes() {
        return Math.max(READ_BYTES, blockBytes);
    }

    /** The whole blocks that hold a part of the file. */
    Slice blocksOf(Slice part) {
        long start = (long) blockOf(part.offset()) * blockBytes;
        long end = Math.min(file.size(), (blockOf(part.offset() + part.length() - 1) + 1L) * blockBytes);
        return new Slice(part.location(), start, end - start);
    }

    /** Checks the bytes of {@link #blocksOf some blocks}, which start at this place of the array. */
    void check(Slice blocks, byte[] bytes, int start) {
        for (int at = 0; at < blocks.length(); at += blockBytes) {
            int length = (int) Math.min(blockBytes, blocks.length() - at);
            long offset = blocks.offset() + at;
            if (Envelope.checksum(bytes, start + at, length) != sums[blockOf(offset)]) {
                throw new DamagedObjectException(
                        file.location(),
                        "its bytes from " + offset + " to " + (offset + length) + " are not those that were committed");
            }
        }
    }

    private int blockOf(long offset) {
        return (int) (offset / blockBytes);
    }

    private byte[] digestBytes() {
        return digest.getBytes(StandardCharsets.US_ASCII);
    }
}
