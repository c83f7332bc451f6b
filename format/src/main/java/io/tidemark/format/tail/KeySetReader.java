package io.tidemark.format.tail;

import static io.tidemark.format.tail.KeyBlocks.blockOf;

import io.tidemark.core.CacheKey;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.format.key.HashList;
import io.tidemark.format.part.KeysRef;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the hashes of key sets, and the real keys at chosen positions. */
public final class KeySetReader implements KeySource {
    private static final Logger LOG = LoggerFactory.getLogger(KeySetReader.class);
    /** Blocks this close are read in one request. */
    private static final long MAX_GAP_BYTES = 256 << 10;

    private static final long MAX_READ_BYTES = 4 << 20;
    /** A smaller key set is read whole, because lookups come back to it. */
    private static final long MAX_BYTES_TO_KEEP = 512 << 10;

    private static final int PARALLEL_READS = 16;

    private record BlocksKey(Slice origin) implements CacheKey {}

    private final ObjectStore store;
    private final ReadCache cache;

    public KeySetReader(ObjectStore store, ReadCache cache) {
        this.store = store;
        this.cache = cache;
    }

    /** The hash of each key, in row order. */
    public long[] hashes(KeysRef keys) {
        return hashes(
                keys,
                read(keys, 0, KeySetFormat.hashesLength(keys.count())),
                keys.slice().location());
    }

    /** The same for each part of a group. */
    public List<long[]> hashes(KeyGroup group, Scheduler scheduler) {
        List<PartKeys> parts = group.parts();
        return fromPackOrParts(
                group.pack(),
                parts,
                pack -> KeyPack.readHashes(pack, parts, store),
                KeySetReader::hashes,
                this::hashes,
                scheduler);
    }

    @Override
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

    /** All the blocks of a group's parts, from one index up to another. */
    List<KeyBlocks> blocks(KeyGroup group, int from, int to, Scheduler scheduler) {
        return fromPackOrParts(
                group.pack(),
                group.parts().subList(from, to),
                pack -> KeyPack.readKeys(pack, group.parts(), from, to, store),
                KeyBlocks::new,
                keys -> blocks(keys, true),
                scheduler);
    }

    private interface Decoder<T> {
        T decode(KeysRef keys, byte[] section, String location);
    }

    private static <T> List<T> fromPackOrParts(
            @Nullable String pack,
            List<PartKeys> parts,
            Function<String, List<byte[]>> readSections,
            Decoder<T> decoder,
            Function<KeysRef, T> readOriginal,
            Scheduler scheduler) {
        if (pack != null) {
            try {
                List<byte[]> sections = readSections.apply(pack);
                return IntStream.range(0, parts.size())
                        .mapToObj(i -> decoder.decode(parts.get(i).keys(), sections.get(i), pack))
                        .toList();
            } catch (MissingObjectException gone) {
                LOG.debug("Cleanup has most likely taken a pack since this reader's state", gone);
            } catch (DamagedObjectException damage) {
                LOG.warn("Reading the commits' own keys in place of their pack. {}", damage.getMessage());
            }
        }
        return scheduler.map(parts, PARALLEL_READS, part -> readOriginal.apply(part.keys()));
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
        return store.read(keys.slice().slice(offset, length));
    }

    private static DamagedObjectException tooShort(KeysRef keys, String location) {
        return new DamagedObjectException(location, "it is too short for " + keys.count() + " keys");
    }
}
