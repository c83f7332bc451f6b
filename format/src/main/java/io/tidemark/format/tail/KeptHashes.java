package io.tidemark.format.tail;

import io.tidemark.core.FifoMap;
import io.tidemark.core.Heap;
import io.tidemark.core.HeapAccount;
import io.tidemark.core.Scheduler;
import io.tidemark.format.part.KeysRef;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** The hashes of the last key sets that a sequencer has read or written for a commit, and its parts that are about to commit. */
public final class KeptHashes implements FreshHashes {
    /** Several seconds of commits at peak ingest, unless the heap is small. */
    private static final long MOST_BYTES = Math.min(16 << 20, Heap.OF_PROCESS.sizeOf(HeapAccount.ALL) / 64);

    private static final long MOST_BYTES_EACH = 1 << 20;
    private static final int MOST_KEY_SETS = 1024;

    private final FifoMap<KeysRef, byte[]> sections =
            new FifoMap<>(MOST_BYTES, section -> Math.max(section.length, MOST_BYTES / MOST_KEY_SETS));

    private final ComingParts coming;

    public KeptHashes(Scheduler scheduler) {
        this.coming = new ComingParts(scheduler);
    }

    public ComingParts coming() {
        return coming;
    }

    /** {@code keySet} is all the stored bytes. */
    public synchronized void keep(KeysRef keys, byte[] keySet) {
        long length = KeySetFormat.hashesLength(keys.count());
        if (length <= Math.min(MOST_BYTES_EACH, keySet.length) && sections.get(keys) == null) {
            sections.put(keys, Arrays.copyOf(keySet, (int) length));
        }
    }

    public synchronized Optional<long[]> hashesOf(KeysRef keys) {
        return Optional.ofNullable(sections.get(keys))
                .map(section -> KeySetReader.hashes(keys, section, keys.slice().location()));
    }

    @Override
    public synchronized List<byte[]> sectionsOf(List<KeysRef> keySets) {
        return keySets.stream()
                .map(keys -> Objects.requireNonNullElse(sections.get(keys), new byte[0]))
                .toList();
    }
}
