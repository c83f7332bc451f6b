package io.tidemark.format.run;

import io.tidemark.store.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Sums up a shard for the log, in a few kilobytes at most. */
final class ShardRecords {
    private static final int ENTRIES_PER_PIECE_SAMPLE = 1 << 16;
    private static final int ENTRIES_PER_SAMPLE = 1 << 20;
    private static final int MAX_SAMPLES = 64;
    private static final int MAX_SAMPLE_BYTES = 8192;
    private static final int SHORT_KEY_BYTES = 128;
    private static final int LONGEST_KEY_BYTES = 4096;

    private ShardRecords() {}

    static Shard of(Directory directory, String location, long offset) {
        int blocks = directory.blocks();
        int entries = IntStream.range(0, blocks).map(directory::entries).sum();
        // Floors are as long as it takes to tell neighbours apart, and recorded keys need be no longer.
        int needed =
                IntStream.range(1, blocks).map(directory::floorLength).max().orElse(0);
        int keyBytes = Math.min(LONGEST_KEY_BYTES, Math.max(SHORT_KEY_BYTES, needed));
        int wanted = 1 + (entries - 1) / (directory.piece() ? ENTRIES_PER_PIECE_SAMPLE : ENTRIES_PER_SAMPLE);
        int samples = Math.min(Math.min(wanted, blocks), Math.min(MAX_SAMPLES, MAX_SAMPLE_BYTES / keyBytes));
        return new Shard(
                new Slice(location, offset, directory.start(blocks) + (long) directory.length()),
                directory.length(),
                directory.checksum(),
                entries,
                directory.floor(0).shortenedDown(keyBytes),
                directory.floor(blocks).shortenedUp(keyBytes),
                samples(directory, entries, samples).stream()
                        .map(cut -> cut.shortenedDown(keyBytes))
                        .toList());
    }

    private static List<Cut> samples(Directory directory, int entries, int count) {
        // Shards of like data would all sample the same quantiles, unless each starts at a phase of its own.
        double phase = Integer.toUnsignedLong(directory.checksum()) / 0x1p32;
        List<Cut> samples = new ArrayList<>();
        long passed = 0;
        for (int block = 0; block < directory.blocks(); block++) {
            passed += directory.entries(block);
            while (samples.size() < count && (samples.size() + phase) * entries / count < passed) {
                samples.add(directory.floor(block));
            }
        }
        return samples;
    }
}
