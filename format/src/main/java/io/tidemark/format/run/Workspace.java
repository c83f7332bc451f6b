package io.tidemark.format.run;

import io.tidemark.core.ObjectPool;
import io.tidemark.format.sort.Strides;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The buffers for making one small run or doing one merge. They are used again, because both happen many times a second
 * beside commits, which would feel the garbage.
 */
final class Workspace implements BlockSink {
    private static final long LARGEST_KEPT_SORTER_BYTES = 64 << 20;
    private static final int MOST_KEPT_BLOCKS = 4096;
    private static final ObjectPool<Kind, Workspace> SPARES = new ObjectPool<>();

    private record Kind(Layout layout, RunLimits limits) {}

    final EntrySorter sorter;
    final BlockEncoder encoder;

    private final Kind kind;
    private final List<Block> blocks = new ArrayList<>();
    private @Nullable BlockSink sink;

    private Workspace(Kind kind) {
        this.kind = kind;
        this.sorter = EntrySorter.of(kind.layout(), Strides.UNBROKEN);
        this.encoder = BlockEncoder.of(kind.layout(), this, kind.limits(), false);
        blocks.add(Block.of(kind.layout()));
    }

    /** @param sink takes the encoder's blocks */
    static Workspace take(Layout layout, RunLimits limits, BlockSink sink) {
        Kind kind = new Kind(layout, limits);
        Workspace workspace = SPARES.take(kind, () -> new Workspace(kind));
        workspace.sink = sink;
        return workspace;
    }

    /** Empty blocks, for one thread to decode into. */
    List<Block> blocks(int count) {
        while (blocks.size() < count) {
            blocks.add(blocks.get(0).sibling());
        }
        blocks.forEach(Block::clear);
        return blocks.subList(0, count);
    }

    /** Encodes what the sorter holds, and ends the caller's use. One that failed midway is simply dropped. */
    void finish() {
        sorter.drainTo(encoder);
        encoder.finish();
        sink = null;
        blocks.subList(Math.min(blocks.size(), MOST_KEPT_BLOCKS), blocks.size()).clear();
        if (sorter.heldBytes() <= LARGEST_KEPT_SORTER_BYTES) {
            SPARES.giveBack(kind, this);
        }
    }

    @Override
    public void accept(byte[] bytes, int length, int entries, Cut floor, Cut last) {
        Objects.requireNonNull(sink).accept(bytes, length, entries, floor, last);
    }
}
