package io.tidemark.format.tail;

import io.tidemark.core.Scheduler;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.Upload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * A copy of many key sets in one object, so that a worker or a starting server reads the tail in few requests. The
 * originals stay until they are settled, and stand in for a pack that is damaged.
 *
 * <pre>
 * pack = (directory block*)* hashes*     the sections of {@link KeySetFormat}, each kind in the order of the parts
 * </pre>
 *
 * The timeline knows the parts, and so every length. Each section brings its own version and checksum.
 */
public final class KeyPack {
    /** So that a pack's hashes fit one segment of the tail. */
    public static final int MAX_KEYS = TailSegment.MAX_KEYS;

    private static final int PARALLEL_READS = 8;
    private static final int PARTS_PER_STEP = 32;

    private KeyPack() {}

    public static void write(List<PartKeys> parts, String location, ObjectStore store, Scheduler scheduler) {
        List<byte[]> hashes = new ArrayList<>();
        try (Upload upload = store.upload(location)) {
            for (int first = 0; first < parts.size(); first += PARTS_PER_STEP) {
                List<PartKeys> step = parts.subList(first, Math.min(parts.size(), first + PARTS_PER_STEP));
                List<byte[]> keySets = scheduler.map(
                        step, PARALLEL_READS, part -> store.read(part.keys().slice()));
                for (int i = 0; i < step.size(); i++) {
                    byte[] keySet = keySets.get(i);
                    int split = (int) hashesLength(step.get(i));
                    hashes.add(Arrays.copyOf(keySet, split));
                    upload.write(keySet, split, keySet.length - split);
                }
            }
            hashes.forEach(section -> upload.write(section, 0, section.length));
            upload.finish();
        }
    }

    /** Each part's section of hashes. */
    static List<byte[]> readHashes(String location, List<PartKeys> parts, ObjectStore store) {
        return read(location, total(parts, KeyPack::keysLength), parts, KeyPack::hashesLength, store);
    }

    /** The directory and blocks of each part from one index up to another. */
    static List<byte[]> readKeys(String location, List<PartKeys> parts, int from, int to, ObjectStore store) {
        long offset = total(parts.subList(0, from), KeyPack::keysLength);
        return read(location, offset, parts.subList(from, to), KeyPack::keysLength, store);
    }

    static long keysLength(PartKeys part) {
        return part.keys().slice().length() - hashesLength(part);
    }

    private static long hashesLength(PartKeys part) {
        return Math.min(
                KeySetFormat.hashesLength(part.keys().count()),
                part.keys().slice().length());
    }

    private static List<byte[]> read(
            String location, long offset, List<PartKeys> parts, ToLongFunction<PartKeys> length, ObjectStore store) {
        byte[] all = store.read(new Slice(location, offset, total(parts, length)));
        List<byte[]> sections = new ArrayList<>();
        int start = 0;
        for (PartKeys part : parts) {
            int end = start + (int) length.applyAsLong(part);
            sections.add(Arrays.copyOfRange(all, start, end));
            start = end;
        }
        return sections;
    }

    private static long total(List<PartKeys> parts, ToLongFunction<PartKeys> length) {
        return parts.stream().mapToLong(length).sum();
    }
}
