package io.tidemark.format.tail;

import io.tidemark.format.part.KeysRef;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The hashes of the last key sets that a sequencer has read or written for a commit. */
public final class KeptHashes implements FreshHashes {
    /** Several seconds of commits at peak ingest. */
    private static final long MOST_BYTES = 16 << 20;

    private static final long MOST_BYTES_EACH = 1 << 20;
    private static final int MOST_KEY_SETS = 1024;

    private final Map<KeysRef, byte[]> sections = new LinkedHashMap<>();
    private long bytes;

    /** {@code keySet} is all the stored bytes. */
    public synchronized void keep(KeysRef keys, byte[] keySet) {
        long length = KeySetFormat.hashesLength(keys.count());
        if (length > Math.min(MOST_BYTES_EACH, keySet.length) || sections.containsKey(keys)) {
            return;
        }
        sections.put(keys, Arrays.copyOf(keySet, (int) length));
        bytes += length;
        while (bytes > MOST_BYTES || sections.size() > MOST_KEY_SETS) {
            Iterator<byte[]> oldest = sections.values().iterator();
            bytes -= oldest.next().length;
            oldest.remove();
        }
    }

    @Override
    public synchronized List<byte[]> sectionsOf(List<KeysRef> keySets) {
        return keySets.stream()
                .map(keys -> sections.getOrDefault(keys, new byte[0]))
                .toList();
    }
}
