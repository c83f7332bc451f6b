package io.tidemark.format.run;

import io.tidemark.core.Buffers;
import io.tidemark.core.Scheduler;
import io.tidemark.core.Spares;
import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.sort.PaddedBytes;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.Upload;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The other way to build: deal unsorted entries into key ranges, then sort each range once. */
final class PartitionFirst {
    /** One task's output: for each range, a stretch of entries. */
    private record Dealt(String location, int[] ends) {}

    private static final class Bucket {
        byte[] bytes = new byte[1 << 16];
        int size;
    }

    private static final int PARTS = 256;

    private final ObjectStore store;
    private final Scheduler scheduler;
    private final ParquetFiles parquet;
    private final IndexSpec index;
    private final int ranges;
    private final Spares<Integer, Bucket[]> buckets = new Spares<>();
    private final Spares<Layout, EntrySorter> sorters = new Spares<>();

    PartitionFirst(ObjectStore store, Scheduler scheduler, ParquetFiles parquet, IndexSpec index, int ranges) {
        this.store = store;
        this.scheduler = scheduler;
        this.parquet = parquet;
        this.index = index;
        this.ranges = ranges;
    }

    List<Shard> build(List<List<ParquetSource>> groups, int threads, Supplier<String> names) {
        long[] cuts = index.layout() == Layout.HASH
                ? new long[0]
                : sample(groups.get(0).get(0));
        List<Dealt> dealt =
                scheduler.map(IntStream.range(0, groups.size()).boxed().toList(), threads, group -> {
                    int base = groups.subList(0, group).stream()
                            .flatMap(List::stream)
                            .mapToInt(ParquetSource::rows)
                            .sum();
                    return deal(groups.get(group), base, cuts, names.get());
                });
        return scheduler
                .map(IntStream.range(0, ranges).boxed().toList(), threads, range -> sort(dealt, range, names))
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    /** Cuts on the first 7 bytes. A value that outgrows a range is not split, which spares this design a cost. */
    private long[] sample(ParquetSource file) {
        LongStream.Builder prefixes = LongStream.builder();
        parquet.open(file).readKeys(index.columns(), keys -> {
            for (int i = 0; i < keys.count(); i++) {
                prefixes.add(prefix(keys, i));
            }
        });
        long[] sorted = prefixes.build().sorted().toArray();
        return IntStream.range(0, ranges)
                .mapToLong(i -> i == 0 ? 0 : sorted[(int) ((long) i * sorted.length / ranges)])
                .toArray();
    }

    private static long prefix(KeyBatch keys, int row) {
        int start = keys.offsets()[row];
        int length = Math.min(7, keys.offsets()[row + 1] - start);
        long word = start + Long.BYTES <= keys.bytes().length
                ? Bits.getLong(keys.bytes(), start)
                : Bits.getLong(Arrays.copyOfRange(keys.bytes(), start, start + Long.BYTES), 0);
        return Long.reverseBytes(word & ~(-1L << 8 * length)) >>> 8;
    }

    private Dealt deal(List<ParquetSource> files, int base, long[] cuts, String location) {
        Bucket[] out = buckets.take(
                ranges, () -> Stream.generate(Bucket::new).limit(ranges).toArray(Bucket[]::new));
        ReadAhead scans = new ReadAhead(scheduler, parquet, index.columns(), files);
        int[] ordinal = {base};
        files.forEach(file -> scans.next().run(keys -> {
            if (index.layout() == Layout.HASH) {
                dealHashes(keys, ordinal[0], out);
            } else {
                dealKeys(keys, ordinal[0], cuts, out);
            }
            ordinal[0] += keys.count();
        }));
        int[] ends = new int[ranges + 1];
        try (Upload upload = store.upload(location)) {
            for (int range = 0; range < ranges; range++) {
                upload.write(out[range].bytes, 0, out[range].size);
                ends[range + 1] = ends[range] + out[range].size;
                out[range].size = 0;
            }
            upload.finish();
        }
        buckets.giveBack(ranges, out);
        return new Dealt(location, ends);
    }

    /** entry = hash:6 ordinal:4 */
    private void dealHashes(KeyBatch keys, int base, Bucket[] out) {
        for (int i = 0; i < keys.count(); i++) {
            long hash = KeyHash.of(keys.bytes(), keys.offsets()[i], keys.offsets()[i + 1]);
            Bucket bucket = roomIn(out[(int) (hash * ranges >>> KeyHash.BITS)], 16);
            Bits.putLong(bucket.bytes, bucket.size, hash);
            Bits.putLong(bucket.bytes, bucket.size + 6, base + i);
            bucket.size += 10;
        }
    }

    /** entry = ordinal:4 length:1 key */
    private void dealKeys(KeyBatch keys, int base, long[] cuts, Bucket[] out) {
        for (int i = 0; i < keys.count(); i++) {
            long prefix = prefix(keys, i);
            int range = 0;
            for (int left = ranges; left > 1; left -= left / 2) {
                range += (left / 2) & ~(int) ((prefix - cuts[range + left / 2]) >> 63);
            }
            int start = keys.offsets()[i];
            int length = keys.offsets()[i + 1] - start;
            Bucket bucket = roomIn(out[range], length + 32);
            Bits.putLong(bucket.bytes, bucket.size, (long) length << 32 | (base + i));
            if (start + length + PaddedBytes.PADDING <= keys.bytes().length) {
                PaddedBytes.copy(keys.bytes(), start, bucket.bytes, bucket.size + 5, length);
            } else {
                System.arraycopy(keys.bytes(), start, bucket.bytes, bucket.size + 5, length);
            }
            bucket.size += 5 + length;
        }
    }

    private static Bucket roomIn(Bucket bucket, int bytes) {
        if (bucket.size + bytes > bucket.bytes.length) {
            bucket.bytes = Arrays.copyOf(bucket.bytes, bucket.size * 3 / 2 + bytes);
        }
        return bucket;
    }

    private List<Shard> sort(List<Dealt> dealt, int range, Supplier<String> names) {
        List<byte[]> inputs = scheduler.map(dealt, 16, one -> {
            int length = one.ends()[range + 1] - one.ends()[range];
            byte[] bytes = Buffers.take(length + PaddedBytes.PADDING);
            store.read(new Slice(one.location(), one.ends()[range], length), null, bytes, 0);
            return bytes;
        });
        EntrySorter sorter = sorters.take(index.layout(), () -> EntrySorter.of(index.layout()));
        int[] lengths = dealt.stream()
                .mapToInt(one -> one.ends()[range + 1] - one.ends()[range])
                .toArray();
        try (ShardWriter writer = new ShardWriter(store, scheduler, names, index.layout(), RunLimits.DEFAULT, false)) {
            BlockEncoder encoder = writer.encoder();
            if (index.layout() == Layout.HASH) {
                sortHashes(inputs, lengths, sorter, encoder);
            } else {
                IntStream.range(0, lengths.length).forEach(i -> addKeys(inputs.get(i), lengths[i], sorter));
                sorter.drainTo(encoder);
            }
            inputs.forEach(Buffers::giveBack);
            encoder.finish();
            writer.endShard();
            sorters.giveBack(index.layout(), sorter);
            return writer.shards();
        }
    }

    /** Deals the range again, into parts that are sorted inside the cache. */
    private void sortHashes(List<byte[]> inputs, int[] lengths, EntrySorter sorter, BlockEncoder encoder) {
        Bucket[] parts = buckets.take(
                PARTS, () -> Stream.generate(Bucket::new).limit(PARTS).toArray(Bucket[]::new));
        IntStream.range(0, lengths.length).forEach(i -> dealAgain(inputs.get(i), lengths[i], parts));
        for (Bucket part : parts) {
            addHashes(part.bytes, part.size, sorter);
            sorter.drainTo(encoder);
            part.size = 0;
        }
        buckets.giveBack(PARTS, parts);
    }

    private void dealAgain(byte[] bytes, int length, Bucket[] parts) {
        for (int at = 0; at < length; at += 10) {
            long hash = Bits.getLong(bytes, at) & ~(-1L << KeyHash.BITS);
            Bucket part = roomIn(parts[(int) (hash * ranges * PARTS >>> KeyHash.BITS) & (PARTS - 1)], 32);
            PaddedBytes.copy(bytes, at, part.bytes, part.size, 10);
            part.size += 10;
        }
    }

    private static void addHashes(byte[] bytes, int length, EntrySorter sorter) {
        HashBlock block = new HashBlock();
        block.hashes = new long[1024];
        block.ordinals = new int[1024];
        for (int at = 0; at < length; ) {
            int count = 0;
            for (; count < 1024 && at < length; count++, at += 10) {
                block.hashes[count] = Bits.getLong(bytes, at) & ~(-1L << KeyHash.BITS);
                block.ordinals[count] = (int) Bits.getLong(bytes, at + 6);
            }
            sorter.add(block, 0, count);
        }
    }

    private static void addKeys(byte[] bytes, int length, EntrySorter sorter) {
        SortedBlock block = new SortedBlock();
        block.keyBytes = new byte[1 << 17];
        block.keyOffsets = new int[1025];
        block.firstEntries = IntStream.rangeClosed(0, 1024).toArray();
        block.ordinals = new int[1024];
        for (int at = 0; at < length; ) {
            int count = 0;
            for (; count < 1024 && at < length; count++) {
                int keyLength = bytes[at + 4];
                block.ordinals[count] = (int) Bits.getLong(bytes, at);
                PaddedBytes.copy(bytes, at + 5, block.keyBytes, block.keyOffsets[count], keyLength);
                block.keyOffsets[count + 1] = block.keyOffsets[count] + keyLength;
                at += 5 + keyLength;
            }
            block.keys = count;
            sorter.add(block, 0, count);
        }
    }
}
