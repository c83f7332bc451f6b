package io.tidemark.format.run;

import io.tidemark.core.Envelope;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Collects a shard's blocks into a {@link Directory}. */
final class DirectoryBuilder {
    private record Item(int entries, int end, int checksum, Cut floor) {}

    private final Layout layout;
    private final boolean piece;
    private final List<Item> blocks = new ArrayList<>();
    private Cut last = Cut.START;
    private int blockBytes;
    private int floorBytes;

    DirectoryBuilder(Layout layout, boolean piece) {
        this.layout = layout;
        this.piece = piece;
    }

    void add(byte[] block, int length, int entries, Cut floor, Cut lastEntry) {
        add(length, Envelope.checksum(block, 0, length), entries, floor, lastEntry);
    }

    void add(int length, int checksum, int entries, Cut floor, Cut lastEntry) {
        blockBytes = Math.addExact(blockBytes, length);
        floorBytes += floor.key().length;
        blocks.add(new Item(entries, blockBytes, checksum, floor));
        last = lastEntry;
    }

    int blocks() {
        return blocks.size();
    }

    int blockBytes() {
        return blockBytes;
    }

    int floorBytes() {
        return floorBytes;
    }

    byte[] seal() {
        List<Cut> cuts =
                Stream.concat(blocks.stream().map(Item::floor), Stream.of(last)).toList();
        boolean wide = cuts.stream().anyMatch(cut -> cut.ordinal() > Integer.MAX_VALUE);
        int length = 2
                + Integer.BYTES * (2 + 3 * blocks.size() + (wide ? 3 : 2) * cuts.size())
                + floorBytes
                + last.key().length;
        ByteBuffer body = ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
        body.put((byte) (layout == Layout.SORTED ? 0 : 1))
                .put((byte) (piece ? 1 : 0))
                .putInt(blocks.size());
        blocks.forEach(block -> body.putInt(block.entries()));
        blocks.forEach(block -> body.putInt(block.end()));
        blocks.forEach(block -> body.putInt(block.checksum()));
        for (Cut cut : cuts) {
            if (wide) {
                body.putLong(cut.ordinal());
            } else {
                body.putInt((int) cut.ordinal());
            }
        }
        int keyEnd = 0;
        for (Cut cut : cuts) {
            keyEnd += cut.key().length;
            body.putInt(keyEnd);
        }
        cuts.forEach(cut -> body.put(cut.key()));
        return (wide ? Directory.WIDE : Directory.NARROW)
                .seal(body.putInt(length + Envelope.OVERHEAD_BYTES).array());
    }
}
