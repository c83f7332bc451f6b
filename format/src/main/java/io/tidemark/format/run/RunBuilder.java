package io.tidemark.format.run;

import io.tidemark.core.Buffers;
import io.tidemark.format.key.KeyBatch;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Makes a one-shard run in memory, from the rows of one file in their order. For files that are small. */
public final class RunBuilder {
    private static final int LIKELY_BYTES_PER_ROW = 8;

    private final DirectoryBuilder directory;
    private @Nullable Workspace workspace;
    private byte[] blocks = {};
    private final int firstRow;
    private int rows;

    public RunBuilder(Layout layout) {
        this(layout, RunLimits.DEFAULT);
    }

    RunBuilder(Layout layout, RunLimits limits) {
        this(layout, limits, 0);
    }

    /** For the rows from this one on. */
    RunBuilder(Layout layout, RunLimits limits, int firstRow) {
        this.firstRow = firstRow;
        directory = new DirectoryBuilder(layout, false);
        workspace = Workspace.take(layout, limits, this::append);
    }

    public void add(KeyBatch keys) {
        unfinished().sorter.add(keys, 0, keys.count(), firstRow + rows);
        rows = Math.addExact(rows, keys.rows());
    }

    /** In the hash layout, in place of {@link #add}: takes the {@link io.tidemark.format.key.KeyHash}es of all rows. */
    public void addHashes(long[] hashes) {
        HashBlock block = new HashBlock();
        block.hashes = hashes;
        block.ordinals = LongStream.range(0, hashes.length).toArray();
        unfinished().sorter.expect(new Window(Cut.START, null, hashes.length, hashes.length));
        unfinished().sorter.add(block, 0, hashes.length);
        rows = hashes.length;
    }

    /** Ends the builder's use. */
    public EncodedShard finish() {
        Workspace ending = unfinished();
        workspace = null;
        blocks = Buffers.take(Math.multiplyExact(LIKELY_BYTES_PER_ROW, rows));
        ending.finish();
        byte[] sealed = directory.seal();
        byte[] shard = Arrays.copyOf(blocks, directory.blockBytes() + sealed.length);
        System.arraycopy(sealed, 0, shard, directory.blockBytes(), sealed.length);
        Buffers.giveBack(blocks);
        return new EncodedShard(shard);
    }

    private Workspace unfinished() {
        if (workspace == null) {
            throw new IllegalStateException("Cannot use a run builder after it has finished");
        }
        return workspace;
    }

    private void append(byte[] block, int length, int entries, Cut floor, Cut last) {
        int used = directory.blockBytes();
        if (blocks.length - used < length) {
            blocks = Buffers.grow(blocks, used, Math.addExact(used, Math.max(length, used / 2)));
        }
        System.arraycopy(block, 0, blocks, used, length);
        directory.add(block, length, entries, floor, last);
    }
}
