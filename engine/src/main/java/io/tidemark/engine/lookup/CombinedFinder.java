package io.tidemark.engine.lookup;

import io.tidemark.engine.liveness.Address;
import io.tidemark.engine.liveness.TableView;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Intersects and unites the addresses of several indexes, a window at a time. */
record CombinedFinder(TableView view, AddressSearch search, Map<Probe, CandidateFinder> finders)
        implements AddressFinder {
    /** Each level of a filter may hold two windows. */
    private static final int MOST_ADDRESSES_OF_A_PART = 1 << 19;

    @Override
    public boolean searches(long fileId) {
        return view.file(fileId) != null;
    }

    @Override
    public void fill(AddressWindow window) {
        fill(search, window);
    }

    private void fill(AddressSearch part, AddressWindow window) {
        switch (part) {
            case Probe probe -> Objects.requireNonNull(finders.get(probe)).fill(window);
            case AddressSearch.Union union -> union.parts().forEach(alternative -> fill(alternative, window));
            case AddressSearch.Intersection intersection -> intersect(intersection.parts(), window);
        }
    }

    private void intersect(List<AddressSearch> parts, AddressWindow window) {
        AddressWindow common = window.emptyCopy(MOST_ADDRESSES_OF_A_PART);
        fill(parts.getFirst(), common);
        long[] addresses = common.finish();
        for (int i = 1; i < parts.size() && addresses.length > 0; i++) {
            try (AddressWindow earlier = common) {
                common = earlier.emptyAmong(addresses);
                fill(parts.get(i), common);
                addresses = common.finish();
            }
        }
        window.endAt(common.ceiling());
        for (long address : addresses) {
            window.accept(Address.fileId(address), Address.position(address));
        }
        common.close();
    }
}
