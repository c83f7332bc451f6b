package io.tidemark.engine.lookup;

import java.util.List;
import java.util.stream.Stream;

/** Addresses that indexes give with no fetch of a row. Dead rows have some too, as do those that only share a hash. */
public sealed interface AddressSearch permits Probe, AddressSearch.Intersection, AddressSearch.Union {
    Stream<Probe> probes();

    /** Only the first part's addresses are held, so it should have the fewest. */
    record Intersection(List<AddressSearch> parts) implements AddressSearch {
        @Override
        public Stream<Probe> probes() {
            return parts.stream().flatMap(AddressSearch::probes);
        }
    }

    record Union(List<AddressSearch> parts) implements AddressSearch {
        @Override
        public Stream<Probe> probes() {
            return parts.stream().flatMap(AddressSearch::probes);
        }
    }
}
