package io.tidemark.format.parquet.read;

import io.tidemark.core.Allowance;
import io.tidemark.core.Buffers;
import io.tidemark.core.HighWater;
import io.tidemark.format.parquet.footer.Chunk;
import io.tidemark.format.parquet.footer.Group;
import io.tidemark.format.parquet.footer.Leaf;
import io.tidemark.format.parquet.page.Page;
import io.tidemark.format.parquet.page.PageStream;
import io.tidemark.format.parquet.page.Window;
import io.tidemark.store.Slice;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;

/** Opens the row groups in order, reading only the projected chunks, several groups at a time if they are small. */
final class GroupScan {
    private static final long BUFFER_BYTES = 32 << 20;
    /** Where reads are cheap, a larger buffer only costs fresh memory. This holds a page of DuckDB's UUIDs. */
    private static final long NEAR_BYTES_PER_COLUMN = 6 << 20;

    private static final long LEAST_WINDOW_BYTES = 64 << 10;

    record OpenGroup(int rows, List<PageStream> columns) {}

    private record Loaded(Group group, List<RangeReads.Range> windows) {}

    private final OpenFile file;
    private final List<Leaf> leaves;
    private final List<Page> pages;
    private final BitSet readTwice = new BitSet();
    private final HighWater bufferMemory;
    private final long bufferBytes;
    private final Deque<Loaded> loaded = new ArrayDeque<>();
    private List<byte[]> buffers = List.of();
    private int nextGroup;
    private int endRow = Integer.MAX_VALUE;

    GroupScan(OpenFile file, Projection projection, Allowance memory) {
        this.bufferMemory = new HighWater(memory);
        this.file = file;
        this.leaves = projection.sources().stream().map(Projection.Source::leaf).toList();
        BitSet read = new BitSet();
        for (Leaf leaf : leaves) {
            readTwice.set(leaf.index(), read.get(leaf.index()));
            read.set(leaf.index());
        }
        this.pages = leaves.stream().map(leaf -> new Page(memory)).toList();
        this.bufferBytes = file.stored().store().distance().near()
                ? Math.min(BUFFER_BYTES, NEAR_BYTES_PER_COLUMN * Math.max(1, leaves.size()))
                : BUFFER_BYTES;
    }

    /** For a reader that keeps nothing of a group's dictionaries. */
    GroupScan reusingDictionaries() {
        pages.forEach(Page::reuseDictionaries);
        return this;
    }

    boolean hasNext() {
        return !loaded.isEmpty()
                || (nextGroup < file.footer().groups().size()
                        && file.footer().groups().get(nextGroup).firstRow() < endRow);
    }

    /** Leaves out the groups that have none of these rows, and returns the first row of the first that is left. */
    int keepTo(int from, int to) {
        endRow = to;
        List<Group> groups = file.footer().groups();
        int skipped = 0;
        while (nextGroup < groups.size() && skipped + groups.get(nextGroup).rows() <= from) {
            skipped += groups.get(nextGroup++).rows();
        }
        return skipped;
    }

    /** The streams of the group before are spoilt. */
    OpenGroup next() {
        if (loaded.isEmpty()) {
            loadAhead();
        }
        Loaded next = loaded.remove();
        List<PageStream> streams = new ArrayList<>();
        for (int i = 0; i < leaves.size(); i++) {
            Chunk chunk = next.group().chunks().get(leaves.get(i).index());
            Window window = new Window(
                    file.stored(),
                    chunk.start(),
                    chunk.end(),
                    next.windows().get(i).bytes());
            // Two windows on one chunk begin in the same array.
            streams.add(new PageStream(
                    chunk,
                    readTwice.get(leaves.get(i).index()) ? window : window.overwritingLoaded(),
                    0,
                    null,
                    pages.get(i)));
        }
        return new OpenGroup(next.group().rows(), streams);
    }

    /** For a reader that may not come to the group's end, or does not begin at its start. */
    void checkRowsOfPages(OpenGroup group) {
        PageRows.watch(file, group.columns());
    }

    /** Reads all the chunks now, if they are this small. */
    void preload(long maxBytes) {
        if (storedBytes() <= maxBytes && nextGroup == 0) {
            loadAhead();
        }
    }

    long storedBytes() {
        long bytes = 0;
        for (Group group : file.footer().groups()) {
            for (Leaf leaf : leaves) {
                bytes += group.chunks().get(leaf.index()).length();
            }
        }
        return bytes;
    }

    List<Slice> storedRanges() {
        return file.footer().groups().stream()
                .flatMap(group -> leaves.stream().map(leaf -> group.chunks().get(leaf.index())))
                .map(chunk -> new Slice(file.stored().location(), chunk.start(), chunk.length()))
                .map(chunk -> io.tidemark.core.Trace.variant > 0 ? io.tidemark.format.parquet.identity.SummedFile.asRead(file.stored(), chunk) : chunk)
                .toList();
    }

    /** Spoils the streams that have been opened, and lets others use their memory. */
    void release() {
        pages.forEach(Page::release);
        releaseBuffers();
    }

    private void releaseBuffers() {
        buffers.forEach(Buffers::giveBack);
        buffers = List.of();
    }

    private void loadAhead() {
        List<Group> groups = file.footer().groups();
        RangeReads reads = new RangeReads(file);
        List<Loaded> batch = new ArrayList<>();
        long bytes = 0;
        for (Group group : groups.subList(nextGroup, groups.size())) {
            List<Chunk> chunks = leaves.stream()
                    .map(leaf -> group.chunks().get(leaf.index()))
                    .toList();
            bytes += chunks.stream().mapToLong(Chunk::length).sum();
            if ((bytes > bufferBytes || group.firstRow() >= endRow) && !batch.isEmpty()) {
                break;
            }
            // A group that is too large gets the same share of each chunk, so that all run out at about the same row.
            double share = Math.min(1, (double) bufferBytes / bytes);
            batch.add(new Loaded(
                    group,
                    chunks.stream()
                            .map(chunk -> firstWindow(reads, chunk, share))
                            .toList()));
        }
        bufferMemory.reach(Math.min(bytes, bufferBytes));
        releaseBuffers();
        buffers = reads.readInBulk(Buffers::take);
        loaded.addAll(batch);
        nextGroup += batch.size();
    }

    private static RangeReads.Range firstWindow(RangeReads reads, Chunk chunk, double share) {
        long length = Math.max(LEAST_WINDOW_BYTES, (long) (chunk.length() * share));
        return reads.add(chunk.start(), Math.min(chunk.end(), chunk.start() + length));
    }
}
