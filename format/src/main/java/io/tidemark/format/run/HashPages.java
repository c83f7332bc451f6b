package io.tidemark.format.run;

import io.tidemark.core.Envelope;
import io.tidemark.format.key.KeyHash;
import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Some blocks of a hash shard, cut finer: a page is a few groups, about what a disk reads at once. The pages' first hashes
 * and checksums stay in memory, so a probe reads one page, and its bytes may lie anywhere.
 */
final class HashPages {
    private static final int GROUPS_PER_PAGE = 8;
    /** From here on, it is cheaper to decode every entry once than to search for each hash. */
    private static final int DENSE_PROBES_PER_PAGE = 2 * GROUPS_PER_PAGE;

    private static final int MOST_GAP_PAGES = 4;
    private static final int MOST_PAGES_PER_READ = 64;
    private static final long HASH_MASK = (1L << KeyHash.BITS) - 1;

    /** Gives bytes by their offset from the first block's start. */
    interface Source {
        void read(int offset, byte[] target, int length) throws IOException;
    }

    private final long[] firstHashes;
    private final short[] entries;
    private final int[] starts;
    private final int[] checksums;

    /** {@code bytes} are the checked blocks from one up to another. Throws {@link IndexOutOfBoundsException} if one is malformed. */
    HashPages(byte[] bytes, Directory directory, int fromBlock, int toBlock) {
        int pageEntries = GROUPS_PER_PAGE * Bits.GROUP;
        int pages = IntStream.range(fromBlock, toBlock)
                .map(block -> (directory.entries(block) + pageEntries - 1) / pageEntries)
                .sum();
        firstHashes = new long[pages];
        entries = new short[pages];
        starts = new int[pages + 1];
        int page = 0;
        for (int block = fromBlock; block < toBlock; block++) {
            int at = directory.start(block) - directory.start(fromBlock);
            for (int left = directory.entries(block); left > 0; left -= entries[page++]) {
                starts[page] = at;
                firstHashes[page] = firstHash(bytes, at);
                entries[page] = (short) Math.min(left, pageEntries);
                for (int rest = entries[page]; rest > 0; rest -= Bits.GROUP) {
                    at = endOfGroup(bytes, at, Math.min(rest, Bits.GROUP));
                }
            }
            Objects.checkFromToIndex(0, at, directory.start(block + 1) - directory.start(fromBlock));
        }
        starts[pages] = directory.start(toBlock) - directory.start(fromBlock);
        checksums = new int[pages];
        Arrays.setAll(checksums, i -> Envelope.checksum(bytes, starts[i], starts[i + 1] - starts[i]));
    }

    /** Gives the entries of {@code hashes[from, to)}, which ascend strictly. Throws if the source's bytes have changed. */
    void find(long[] hashes, int from, int to, Source source, HashProbe.Hits hits) throws IOException {
        if (to - from > (long) DENSE_PROBES_PER_PAGE * firstHashes.length) {
            merge(hashes, from, to, source, hits);
            return;
        }
        int[] firstPages = new int[to - from];
        for (int i = 0, page = 0; i < firstPages.length; i++) {
            long hash = hashes[from + i];
            // The entries of a hash may begin at the end of the page before.
            page = Math.max(page, Search.first(page, firstHashes.length, next -> firstHashes[next] >= hash) - 1);
            firstPages[i] = page;
        }
        byte[] buffer = {};
        int readFrom = 0;
        int readTo = 0;
        int checked = -1;
        for (int i = 0; i < firstPages.length; i++) {
            long hash = hashes[from + i];
            for (int page = firstPages[i]; page < firstHashes.length && firstHashes[page] <= hash; page++) {
                if (page < readFrom || page >= readTo) {
                    readFrom = page;
                    readTo = endOfRead(page, firstPages, i + 1);
                    int length = starts[readTo] - starts[page];
                    buffer = buffer.length < length + Bits.PADDING ? new byte[length + Bits.PADDING] : buffer;
                    source.read(starts[page], buffer, length);
                    checked = -1;
                }
                int start = starts[page] - starts[readFrom];
                if (page != checked) {
                    check(buffer, start, page);
                }
                checked = page;
                search(buffer, start, entries[page], hashes, from + i, hits);
            }
        }
    }

    private void merge(long[] hashes, int from, int to, Source source, HashProbe.Hits hits) throws IOException {
        int probe = from;
        for (int first = 0; first < firstHashes.length; first += MOST_PAGES_PER_READ) {
            int end = Math.min(firstHashes.length, first + MOST_PAGES_PER_READ);
            int length = starts[end] - starts[first];
            byte[] bytes = new byte[length + Bits.PADDING];
            source.read(starts[first], bytes, length);
            for (int page = first; page < end; page++) {
                int at = starts[page] - starts[first];
                check(bytes, at, page);
                for (int left = entries[page]; left > 0; left -= Bits.GROUP) {
                    int count = Math.min(left, Bits.GROUP);
                    probe = matchGroup(bytes, at, count, hashes, probe, to, hits);
                    at = endOfGroup(bytes, at, count);
                }
            }
        }
    }

    private void check(byte[] bytes, int start, int page) throws IOException {
        if (Envelope.checksum(bytes, start, starts[page + 1] - starts[page]) != checksums[page]) {
            throw new IOException("A copy of an index's page has changed");
        }
    }

    private static int endOfRead(int page, int[] firstPages, int nextProbe) {
        int last = page;
        for (int i = nextProbe;
                i < firstPages.length
                        && firstPages[i] - last <= MOST_GAP_PAGES
                        && firstPages[i] - page < MOST_PAGES_PER_READ;
                i++) {
            last = Math.max(last, firstPages[i]);
        }
        return last + 1;
    }

    private static void search(byte[] bytes, int start, int entries, long[] hashes, int probe, HashProbe.Hits hits) {
        long hash = hashes[probe];
        int at = start;
        for (int left = entries; left > 0 && firstHash(bytes, at) <= hash; left -= Bits.GROUP) {
            int count = Math.min(left, Bits.GROUP);
            int next = endOfGroup(bytes, at, count);
            if (left == count || firstHash(bytes, next) >= hash) {
                matchGroup(bytes, at, count, hashes, probe, probe + 1, hits);
            }
            at = next;
        }
    }

    /** Gives a group's entries of {@code hashes[from, to)}, and returns the first probe that a later group may have. */
    private static int matchGroup(
            byte[] bytes, int group, int count, long[] hashes, int from, int to, HashProbe.Hits hits) {
        int probe = from;
        int gaps = group + HashCuts.BYTES;
        long found = firstHash(bytes, group);
        for (int entry = 0; entry < count && probe < to; entry++) {
            found += Bits.get(bytes, gaps, entry);
            while (probe < to && hashes[probe] < found) {
                probe++;
            }
            if (probe < to && hashes[probe] == found) {
                hits.accept(probe, Bits.get(bytes, Bits.skipGroup(bytes, gaps, count), entry));
            }
        }
        return probe;
    }

    private static int endOfGroup(byte[] bytes, int start, int count) {
        return Bits.skipGroup(bytes, Bits.skipGroup(bytes, start + HashCuts.BYTES, count), count);
    }

    private static long firstHash(byte[] bytes, int group) {
        return Bits.getLong(bytes, group) & HASH_MASK;
    }
}
