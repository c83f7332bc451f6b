package io.tidemark.format.tail;

import static io.tidemark.format.tail.KeyBlocks.blockOf;

import io.tidemark.core.CacheKey;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.format.key.HashList;
import io.tidemark.format.key.KeyBatch;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.key.KeyHash;
import io.tidemark.format.key.KeyVisitor;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.part.KeysRef;
import io.tidemark.format.run.Search;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.Twins;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Reads the hashes of key sets, and the real keys at chosen positions. */
public final class KeySetReader {

    /** Blocks this close are read in one request. */
    private static final long MAX_GAP_BYTES = 256 << 10;

    private static final long MAX_READ_BYTES = 4 << 20;
    /** A smaller key set is read whole, because lookups come back to it. */
    private static final long MAX_BYTES_TO_KEEP = 512 << 10;

    private static final int PARALLEL_READS = 16;

    private record BlocksKey(Slice origin) implements CacheKey {}

    private record RemadeKey(Slice origin) implements CacheKey {}

    private final ObjectStore store;
    private final ParquetFiles parquet;
    private final ReadCache cache;

    public KeySetReader(ObjectStore store, Scheduler scheduler, ReadCache cache) {
        this.parquet = new ParquetFiles(store, scheduler, cache);
        this.store = store;
        this.cache = cache;
    }

    /** The hash of each key, in row order. */
    public long[] hashes(KeysRef keys) {
        return fromEither(
                keys,
                copy -> hashes(
                        copy,
                        read(copy, 0, KeySetFormat.hashesLength(copy.count())),
                        copy.slice().location()));
    }

    /** For each part, the keys at positions that never descend. */
    public Map<PartKeys, List<byte[]>> keys(Map<PartKeys, int[]> positions, Scheduler scheduler) {
        return scheduler
                .map(
                        List.copyOf(positions.entrySet()),
                        PARALLEL_READS,
                        wanted ->
                                Map.entry(wanted.getKey(), keys(wanted.getKey().keys(), wanted.getValue())))
                .stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    }

    /** The keys at positions that never descend. */
    public List<byte[]> keys(KeysRef keys, int[] positions) {
        return fromEither(keys, copy -> keysIn(copy, positions));
    }

    private List<byte[]> keysIn(KeysRef keys, int[] positions) {
        KeyBlocks blocks = cache.get(
                new BlocksKey(keys.slice()),
                () -> blocks(keys, keys.slice().length() <= MAX_BYTES_TO_KEEP),
                KeyBlocks::memoryBytes);
        if (blocks.whole()) {
            return blocks.keys(positions);
        }
        List<byte[]> found = new ArrayList<>(positions.length);
        while (found.size() < positions.length) {
            int end = found.size();
            long from = blocks.start(blockOf(positions[end]));
            long to;
            do {
                to = blocks.start(blockOf(positions[end++]) + 1);
            } while (end < positions.length && joins(blocks, blockOf(positions[end]), from, to));
            byte[] bytes = read(keys, KeySetFormat.hashesLength(keys.count()) + from, to - from);
            found.addAll(blocks.keys(Arrays.copyOfRange(positions, found.size(), end), bytes, from));
        }
        return found;
    }

    /** Takes a key's place in its part, its hash and its digest. */
    public interface DigestVisitor {
        void visit(int position, long hash, KeyDigest digest);
    }

    /** As {@link #forEachKey}, and the same whether or not the key set is digested. */
    public void forEachDigest(KeysRef keys, int from, int to, DigestVisitor visitor) {
        if (keys.digested()) {
            long[] hashes = hashes(keys);
            forEachKey(
                    keys,
                    from,
                    to,
                    (position, bytes, start, end) ->
                            visitor.visit(position, hashes[position], KeySetFormat.digestAt(bytes, start)));
        } else {
            forEachKey(
                    keys,
                    from,
                    to,
                    (position, bytes, start, end) ->
                            visitor.visit(position, KeyHash.of(bytes, start, end), KeyDigest.of(bytes, start, end)));
        }
    }

    /** Gives what is stored of the keys from one position up to another, in bounded memory and past the cache. */
    public void forEachKey(KeysRef keys, int from, int to, KeyVisitor visitor) {
        KeyBlocks blocks = fromEither(keys, copy -> blocks(copy, copy.slice().length() <= MAX_BYTES_TO_KEEP));
        int endBlock = blockOf(to - 1) + 1;
        for (int first = blockOf(from), end; first < endBlock; first = end) {
            long start = blocks.start(first);
            end = Search.first(first + 1, endBlock, next -> blocks.start(next + 1) - start > MAX_READ_BYTES);
            byte[] bytes = blocks.whole() ? blocks.all() : readBlocks(keys, blocks, first, end);
            for (int block = first; block < end; block++) {
                KeyBatch batch = blocks.open(block, bytes, blocks.whole() ? 0 : start);
                int before = block * KeySetFormat.KEYS_PER_BLOCK;
                for (int i = Math.max(0, from - before); i < Math.min(batch.count(), to - before); i++) {
                    visitor.visit(before + i, batch.bytes(), batch.offsets()[i], batch.offsets()[i + 1]);
                }
            }
        }
    }

    /** They are checked here, since a visitor cannot be given its keys again. */
    private byte[] readBlocks(KeysRef keys, KeyBlocks blocks, int first, int end) {
        long start = blocks.start(first);
        return fromEither(keys, copy -> {
            byte[] bytes = read(copy, KeySetFormat.hashesLength(copy.count()) + start, blocks.start(end) - start);
            blocks.check(first, end, bytes);
            return bytes;
        });
    }

    /** Of the copies that {@code read} gets, only the last has a source, and that one is read from it. */
    private static <T> T fromEither(KeysRef keys, Function<KeysRef, T> read) {
        Supplier<T> stored = () -> Twins.either(
                () -> read.apply(keys.withoutSource()),
                () -> read.apply(new KeysRef(Twins.of(keys.slice()), keys.count(), keys.digested())));
        return keys.source() == null ? stored.get() : Twins.either(stored, () -> read.apply(keys));
    }

    private byte[] remade(KeysRef keys, KeysRef.Source source) {
        Supplier<byte[]> remake = () -> {
            KeySetBuilder builder = new KeySetBuilder();
            parquet.open(source.file()).readKeys(source.key(), builder::add);
            return builder.finish();
        };
        byte[] bytes = cache.get(new RemadeKey(keys.slice()), remake, all -> all.length);
        if (bytes.length != keys.slice().length()) {
            throw new DamagedObjectException(keys.slice().location(), "its file gives keys of another length");
        }
        return bytes;
    }

    private static boolean joins(KeyBlocks blocks, int block, long from, long to) {
        long end = blocks.start(block + 1);
        return end == to || (blocks.start(block) - to <= MAX_GAP_BYTES && end - from <= MAX_READ_BYTES);
    }

    static long[] hashes(KeysRef keys, byte[] section, String location) {
        long[] hashes = HashList.open(section, location);
        if (hashes.length != keys.count()) {
            throw tooShort(keys, location);
        }
        return hashes;
    }

    private KeyBlocks blocks(KeysRef keys, boolean whole) {
        long offset = KeySetFormat.hashesLength(keys.count());
        long length = Math.max(
                KeySetFormat.directoryLength(keys.count()), whole ? keys.slice().length() - offset : 0);
        return new KeyBlocks(keys, read(keys, offset, length), keys.slice().location());
    }

    private byte[] read(KeysRef keys, long offset, long length) {
        if (length > keys.slice().length() - offset) {
            throw tooShort(keys, keys.slice().location());
        }
        return keys.source() == null
                ? store.read(keys.slice().slice(offset, length))
                : Arrays.copyOfRange(remade(keys, keys.source()), (int) offset, (int) (offset + length));
    }

    private static DamagedObjectException tooShort(KeysRef keys, String location) {
        return new DamagedObjectException(location, "it is too short for " + keys.count() + " keys");
    }
}
