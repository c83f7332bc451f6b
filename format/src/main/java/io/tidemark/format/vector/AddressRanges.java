package io.tidemark.format.vector;

import io.tidemark.format.run.Search;
import java.util.Arrays;

/** Ascending ranges of row addresses that do not overlap, each from one address up to another. */
@SuppressWarnings("ArrayRecordComponent")
public record AddressRanges(long[] from, long[] to) {
    public static AddressRanges of(long from, long to) {
        return new AddressRanges(new long[] {from}, new long[] {to});
    }

    /** The addresses must ascend strictly. */
    public static AddressRanges exactly(long[] addresses) {
        return new AddressRanges(
                addresses, Arrays.stream(addresses).map(address -> address + 1).toArray());
    }

    /** Whether any range holds an address from {@code first} through {@code last}. */
    public boolean touch(long first, long last) {
        int range = firstEndingAfter(first);
        return range < from.length && from[range] <= last;
    }

    /** What lies from one address up to another. */
    AddressRanges within(long start, long end) {
        int first = firstEndingAfter(start);
        int past = Search.first(first, from.length, range -> from[range] >= end);
        return new AddressRanges(
                Arrays.stream(from, first, past)
                        .map(address -> Math.max(address, start))
                        .toArray(),
                Arrays.stream(to, first, past)
                        .map(address -> Math.min(address, end))
                        .toArray());
    }

    int firstEndingAfter(long address) {
        return Search.first(0, to.length, range -> to[range] > address);
    }
}
