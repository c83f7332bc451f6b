package io.tidemark.format.run;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads and checks the blocks of one shard. It holds the directory, and all the bytes of a small shard. */
public final class ShardReader {
    /** Checked blocks, {@code from} up to {@code to}; shard offset {@code x} is at {@code bytes[x - offset]}. */
    record Chunk(byte[] bytes, int offset, int from, int to) {}

    private static final int READ_BYTES = 4 << 20;
    private static final int CACHE_LINE_BYTES = 64;
    private static final int PARALLEL_READS = 8;

    private final Slice slice;
    private final Directory directory;
    private final @Nullable Chunk whole;

    private ShardReader(Slice slice, Directory directory, byte @Nullable [] allBytes) {
        this.slice = slice;
        this.directory = directory;
        this.whole = allBytes == null ? null : checked(new Chunk(allBytes, 0, 0, directory.blocks()));
    }

    private ShardReader(ShardReader all, Chunk checkedPart) {
        this.slice = all.slice;
        this.directory = all.directory;
        this.whole = checkedPart;
    }

    /** Checks a shard's bytes, which are those of {@code slice}, and describes it from them alone. */
    public static Shard describe(byte[] bytes, Slice slice) {
        return ShardRecords.of(ofBytes(bytes, slice).directory, slice.location(), slice.offset());
    }

    /** As {@link #describe(byte[], Slice)}, and checks that it can stand for a file of that many rows in that index. */
    public static Shard describe(byte[] bytes, Slice slice, IndexSpec index, int rows) {
        Layout layout = index.layout();
        Directory directory = ofBytes(bytes, slice).directory;
        Shard shard = ShardRecords.of(directory, slice.location(), slice.offset());
        if (directory.layout() != layout
                || (shard.entries() != rows && !index.terms().ofElements())) {
            throw new DamagedObjectException(
                    slice.location(),
                    "it has " + shard.entries() + " " + directory.layout() + " entries, not " + rows + " " + layout);
        }
        return shard;
    }

    static ShardReader open(ObjectStore store, ReadCache cache, RunLimits limits, Layout layout, ShardAddress address) {
        return cache.get(address, () -> load(store, limits, layout, address), ShardReader::memoryBytes)
                .having(layout);
    }

    /** As {@link #open}, for a shard that will not be read again, and so is not worth a place in the cache. */
    static ShardReader openOnce(
            ObjectStore store, ReadCache cache, RunLimits limits, Layout layout, ShardAddress address) {
        ShardReader cached = cache.ifPresent(address);
        return (cached == null ? load(store, limits, layout, address) : cached).having(layout);
    }

    /** Reads all of a shard, a few blocks at a time, and throws unless it is as it was recorded. */
    public static void requireIntact(ObjectStore store, Layout layout, Shard shard) {
        if (shard.directoryLength() == UnsortedShard.DIRECTORY_LENGTH) {
            byte[] sealed = store.read(shard.slice());
            checkRecorded(shard.address(), UnsortedShard.checksum(sealed));
            if (!Envelope.isIntact(sealed)) {
                throw new DamagedObjectException(shard.slice().location(), "its checksum does not match");
            }
            return;
        }
        ShardReader reader = load(store, RunLimits.DEFAULT, layout, shard.address());
        for (int from = 0, blocks = reader.directory.blocks(); from < blocks; ) {
            from = reader.read(store, from, reader.chunkEnd(from, blocks, READ_BYTES))
                    .to();
        }
    }

    static ShardReader of(Clipping clipping, Layout layout) {
        Slice blocks = clipping.blocks();
        byte[] sealed = clipping.directory();
        return new ShardReader(
                        blocks, Directory.parse(sealed, blocks.length() + sealed.length, blocks.location()), null)
                .having(layout);
    }

    private ShardReader having(Layout layout) {
        if (directory.layout() != layout) {
            throw new DamagedObjectException(slice.location(), "it does not have the layout " + layout);
        }
        return this;
    }

    private static ShardReader load(ObjectStore store, RunLimits limits, Layout layout, ShardAddress address) {
        Slice slice = address.slice();
        if (address.directoryLength() == UnsortedShard.DIRECTORY_LENGTH) {
            byte[] unsorted = store.read(slice);
            checkRecorded(address, UnsortedShard.checksum(unsorted));
            return ofBytes(UnsortedShard.sort(unsorted, slice.location(), layout, limits), slice);
        }
        ShardReader reader;
        if (slice.length() <= limits.wholeShardBytes()) {
            reader = ofBytes(store.read(slice), slice);
        } else {
            byte[] sealed =
                    store.read(slice.slice(slice.length() - address.directoryLength(), address.directoryLength()));
            reader = new ShardReader(slice, Directory.parse(sealed, slice.length(), slice.location()), null);
        }
        checkRecorded(address, reader.directory.checksum());
        return reader;
    }

    private static void checkRecorded(ShardAddress address, int checksum) {
        if (checksum != address.checksum()) {
            throw new DamagedObjectException(
                    address.slice().location(), "it holds another shard than the one that was recorded");
        }
    }

    static ShardReader ofBytes(byte[] bytes, Slice slice) {
        int length = bytes.length < Long.BYTES ? -1 : (int) Bits.getLong(bytes, bytes.length - Long.BYTES);
        if (length < 0 || length > bytes.length) {
            throw new DamagedObjectException(slice.location(), "it does not end with a run directory");
        }
        byte[] sealed = Arrays.copyOfRange(bytes, bytes.length - length, bytes.length);
        return new ShardReader(slice, Directory.parse(sealed, bytes.length, slice.location()), bytes);
    }

    /** A reader of only the blocks from one up to another, for those who hold many at once. */
    ShardReader narrowed(int from, int to) {
        if (whole == null) {
            return new ShardReader(slice, directory.narrowed(from, to), null);
        }
        // The cache may go on holding all of it, so only a small part is worth a copy.
        if (to - from > directory.blocks() / 2) {
            return this;
        }
        int start = directory.start(from);
        byte[] part = Arrays.copyOfRange(whole.bytes(), start, directory.start(Math.max(from, to)));
        return new ShardReader(this, new Chunk(part, start, from, to));
    }

    ShardReader withBlocks(ObjectStore store, Scheduler scheduler) {
        if (whole != null) {
            return this;
        }
        byte[] bytes = new byte[bytesOf(0, directory.blocks())];
        List<Integer> starts = IntStream.iterate(0, start -> start < bytes.length, start -> start + READ_BYTES)
                .boxed()
                .toList();
        scheduler.map(starts, PARALLEL_READS, start -> {
            store.read(slice.slice(start, Math.min(READ_BYTES, bytes.length - start)), null, bytes, start);
            return start;
        });
        return new ShardReader(slice, directory, bytes);
    }

    long memoryBytes() {
        return directory.length() + (whole == null ? 0 : whole.bytes().length);
    }

    Slice slice() {
        return slice;
    }

    Directory directory() {
        return directory;
    }

    boolean inMemory() {
        return whole != null;
    }

    /** The end of the longest stretch of blocks from {@code from} that fits, which is at least one block. */
    int chunkEnd(int from, int to, int maxBytes) {
        return Search.first(from + 1, to, end -> directory.start(end + 1) - directory.start(from) > maxBytes);
    }

    Chunk read(ObjectStore store, int from, int to) {
        if (whole != null) {
            return whole;
        }
        return readInto(store, from, to, new byte[bytesOf(from, to)], 0);
    }

    int bytesOf(int fromBlock, int toBlock) {
        return directory.start(toBlock) - directory.start(fromBlock);
    }

    /** As {@link #read}, into an array that others use too, from that offset on. */
    Chunk readInto(ObjectStore store, int from, int to, byte[] bytes, int start) {
        store.read(sliceOf(from, to), null, bytes, start);
        return chunkIn(from, to, bytes, start);
    }

    /** Checks blocks that were read into an array from that offset on. */
    Chunk chunkIn(int from, int to, byte[] bytes, int start) {
        return checked(new Chunk(bytes, directory.start(from) - start, from, to));
    }

    Slice sliceOf(int fromBlock, int toBlock) {
        return slice.slice(directory.start(fromBlock), bytesOf(fromBlock, toBlock));
    }

    /** As {@link #read}, through the store's cache if it has one. */
    Chunk readExcerpt(ObjectStore store, Scheduler scheduler, int from, int to) {
        int offset = directory.start(from);
        return checked(new Chunk(
                store.readPart(slice, null, offset, directory.start(to) - offset, scheduler), offset, from, to));
    }

    private Chunk checked(Chunk chunk) {
        for (int block = chunk.from(); block < chunk.to(); block++) {
            int start = directory.start(block);
            int found = Envelope.checksum(chunk.bytes(), start - chunk.offset(), directory.start(block + 1) - start);
            if (found != directory.blockChecksum(block)) {
                throw new DamagedObjectException(
                        slice.location(), "the checksum of block " + block + " does not match");
            }
        }
        return chunk;
    }

    /** Brings a block into the CPU's cache, with misses that overlap. The caller must store the result, or the compiler drops this. */
    int touch(Chunk chunk, int block) {
        byte[] bytes = chunk.bytes();
        int any = 0;
        int end = directory.start(block + 1) - chunk.offset();
        for (int at = directory.start(block) - chunk.offset(); at < end; at += CACHE_LINE_BYTES) {
            any |= bytes[at];
        }
        return any;
    }

    /** Decodes at least the block's entries from one cut to the other. */
    void decode(Chunk chunk, int block, Block target, Cut from, @Nullable Cut to) {
        try {
            target.decode(chunk.bytes(), directory.start(block) - chunk.offset(), directory.entries(block), from, to);
        } catch (RuntimeException e) {
            throw new DamagedObjectException(slice.location(), "block " + block + " is malformed", e);
        }
    }

    /** Whether {@link #decode} is much quicker for one key than for all. */
    boolean decodesInPart(Chunk chunk, int block) {
        return directory.layout() == Layout.HASH
                || (bytesOf(block, block + 1) >= Long.BYTES
                        && SortedBlock.isByField(chunk.bytes(), directory.start(block) - chunk.offset()));
    }

    DamagedObjectException noSuchRow(long ordinal) {
        return new DamagedObjectException(slice.location(), "it names row " + ordinal + ", which its run lacks");
    }
}
