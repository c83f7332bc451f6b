package io.tidemark.format.run;

import io.tidemark.format.key.KeyBatch;
import java.io.ByteArrayOutputStream;

/** Makes a one-shard run in memory, from the rows of one file in their order. For writers, whose files are small. */
public final class RunBuilder {
    private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    private final DirectoryBuilder directory;
    private final EntrySorter sorter;
    private final BlockEncoder encoder;
    private int rows;

    public RunBuilder(Layout layout) {
        this(layout, RunLimits.DEFAULT);
    }

    RunBuilder(Layout layout, RunLimits limits) {
        directory = new DirectoryBuilder(layout, false);
        sorter = EntrySorter.of(layout);
        encoder = BlockEncoder.of(layout, this::append, limits, false);
    }

    public void add(KeyBatch keys) {
        sorter.add(keys, 0, keys.count(), rows);
        rows = Math.addExact(rows, keys.count());
    }

    public EncodedShard finish() {
        sorter.drainTo(encoder);
        encoder.finish();
        bytes.writeBytes(directory.seal());
        return new EncodedShard(bytes.toByteArray());
    }

    private void append(byte[] block, int length, int entries, Cut floor, Cut last) {
        bytes.write(block, 0, length);
        directory.add(block, length, entries, floor, last);
    }
}
