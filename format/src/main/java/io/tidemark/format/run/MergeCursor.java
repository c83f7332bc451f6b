package io.tidemark.format.run;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Scheduler;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Walks one shard's part of a range merge, in merged ordinals. It holds one decoded block and two chunks of bytes. */
final class MergeCursor {
    /** Each visit to an input misses the CPU's cache several times, so a window takes about this many of each. */
    static final int ENTRIES_PER_WINDOW = 512;

    /** The directory's, the decoded block's and the sorter's. */
    private static final int COPIES_OF_A_FLOOR = 4;

    private static final int STORED_BYTES_PER_HASH = 7;
    private static final int DECODED_BYTES_PER_ENTRY = 28;

    private final ObjectStore store;
    private final Scheduler scheduler;
    private final ShardReader shard;
    final Renumbering renumbering;
    private final @Nullable RowMask leftOut;
    private final Cut from;
    private final int startBlock;
    private final int endBlock;
    private final Block block;

    private List<MergeBuffer.Region> regions = List.of();
    private Prefetch.@Nullable Read firstRead;
    private int chunksRead;
    private int nextBlock;
    private int dueBlocksEnd;
    private int nextEntry;

    @SuppressWarnings("UnusedVariable")
    private int touched;

    private ShardReader.@Nullable Chunk chunk;
    private @Nullable CompletableFuture<ShardReader.Chunk> chunkAhead;

    MergeCursor(
            ObjectStore store,
            Scheduler scheduler,
            ShardReader shard,
            Renumbering renumbering,
            @Nullable RowMask leftOut,
            Cut from,
            @Nullable Cut to,
            Block block) {
        this.store = store;
        this.scheduler = scheduler;
        this.renumbering = renumbering;
        this.leftOut = leftOut;
        this.from = from;
        this.block = block;
        BlockRange blocks = BlockRange.of(shard.directory(), renumbering, from, to);
        this.startBlock = blocks.from();
        this.nextBlock = startBlock;
        this.endBlock = blocks.to();
        this.shard = shard.narrowed(nextBlock, endBlock);
    }

    /** How much it has to read. */
    int wantedBytes() {
        return shard.inMemory() ? 0 : shard.bytesOf(nextBlock, endBlock);
    }

    /** About what it takes beyond its regions. Long keys that begin alike make floors as long as themselves. */
    long memoryForKeys() {
        return COPIES_OF_A_FLOOR
                * IntStream.range(nextBlock, endBlock)
                        .mapToLong(i -> shard.directory().floor(i).key().length)
                        .sum();
    }

    /** About what it holds however little it reads at a time. */
    long leastBytes() {
        return nextBlock >= endBlock
                ? 0
                : (long) DECODED_BYTES_PER_ENTRY
                                * (entriesOf(nextBlock) + Math.min(entriesOf(nextBlock), ENTRIES_PER_WINDOW))
                        + (shard.inMemory() ? shard.bytesOf(nextBlock, endBlock) : 0);
    }

    /** Takes its memory. Returns the read of the first chunk, which others may do for it before {@link #start}. */
    Optional<Prefetch.Read> prepare(MergeBuffer buffer) {
        regions = buffer.regionsFor(wantedBytes());
        if (!regions.isEmpty()) {
            MergeBuffer.Region region = regions.get(0);
            Slice slice = shard.sliceOf(nextBlock, shard.chunkEnd(nextBlock, endBlock, region.length()));
            firstRead =
                    slice.length() > region.length() ? null : new Prefetch.Read(slice, region.bytes(), region.start());
        }
        return Optional.ofNullable(firstRead);
    }

    MergeCursor start() {
        if (firstRead != null && firstRead.filled()) {
            MergeBuffer.Region region = regions.get(chunksRead++);
            chunk = shard.chunkIn(
                    nextBlock, shard.chunkEnd(nextBlock, endBlock, region.length()), region.bytes(), region.start());
        } else if (nextBlock < endBlock) {
            chunk = read(nextBlock);
        }
        return this;
    }

    /** Returns once it no longer writes to its regions. */
    void end() {
        if (chunkAhead != null) {
            scheduler.await(chunkAhead);
        }
    }

    int nextBlock() {
        return nextBlock;
    }

    int endBlock() {
        return endBlock;
    }

    Cut floor(int blockIndex) {
        return renumbering.toMerged(shard.directory().floor(blockIndex));
    }

    /** At least as many as {@link #moveBelow} will hand over. */
    int mostEntriesBelow(@Nullable Cut bound) {
        int entries = block.size - nextEntry;
        for (dueBlocksEnd = nextBlock;
                dueBlocksEnd < endBlock && (bound == null || floor(dueBlocksEnd).compareTo(bound) < 0);
                dueBlocksEnd++) {
            entries += entriesOf(dueBlocksEnd);
        }
        return entries;
    }

    /** What a block takes of a window, in entries. Those with keys of their own count for more, as a sort fetches these again. */
    int weightOf(int blockIndex) {
        return Math.max(entriesOf(blockIndex), shard.bytesOf(blockIndex, blockIndex + 1) / STORED_BYTES_PER_HASH);
    }

    private int entriesOf(int blockIndex) {
        return shard.directory().entries(blockIndex);
    }

    /** Hands over all remaining entries below the bound that it was last asked about. */
    void moveBelow(@Nullable Cut bound, EntrySorter sorter) {
        while (nextBlock < dueBlocksEnd) {
            move(block.size, sorter);
            decodeNextBlock();
        }
        move(bound == null ? block.size : block.rankFrom(nextEntry, bound), sorter);
    }

    private void move(int end, EntrySorter sorter) {
        if (end > nextEntry) {
            sorter.add(block, nextEntry, end);
            nextEntry = end;
        }
    }

    /** Reads the blocks that it has reached again, and throws unless their floors and entries ascend. */
    void requireOrder() {
        Block again = block.sibling();
        Cut last = Cut.START;
        for (int index = startBlock; index < Math.min(nextBlock + 1, endBlock); index++) {
            shard.decode(shard.read(store, index, index + 1), index, again, Cut.START, null);
            for (int entry = -1; entry < again.size; entry++) {
                Cut next = entry < 0 ? shard.directory().floor(index) : again.cutAt(entry);
                if (next.compareTo(last) < 0) {
                    throw new DamagedObjectException(
                            shard.slice().location(), "the entries of block " + index + " are out of order");
                }
                last = next;
            }
        }
    }

    private void decodeNextBlock() {
        if (chunk == null) {
            chunk = scheduler.await(Objects.requireNonNull(chunkAhead));
            chunkAhead = null;
        }
        ShardReader.Chunk current = chunk;
        int ahead = current.to();
        if (chunkAhead == null && ahead < endBlock) {
            chunkAhead = scheduler.fork(() -> read(ahead));
        }
        touched = shard.touch(current, nextBlock);
        shard.decode(current, nextBlock++, block, Cut.START, null);
        if (nextBlock == current.to() && !shard.inMemory()) {
            chunk = null;
        }
        renumbering.apply(block, shard);
        if (leftOut != null) {
            leftOut.removeFrom(block);
        }
        nextEntry = nextBlock == startBlock + 1 ? block.rank(from) : 0;
    }

    private ShardReader.Chunk read(int firstBlock) {
        if (shard.inMemory()) {
            return shard.read(store, firstBlock, endBlock);
        }
        MergeBuffer.Region region = regions.get(chunksRead++ % regions.size());
        int end = shard.chunkEnd(firstBlock, endBlock, region.length());
        // A block of very long keys may be larger than the region.
        return shard.bytesOf(firstBlock, end) > region.length()
                ? shard.read(store, firstBlock, end)
                : shard.readInto(store, firstBlock, end, region.bytes(), region.start());
    }
}
