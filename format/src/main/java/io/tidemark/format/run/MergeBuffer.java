package io.tidemark.format.run;

import io.tidemark.core.Buffers;
import java.util.ArrayList;
import java.util.List;

/**
 * The memory into which a merge reads its inputs. It comes in slabs of one size, so that every merge can use what any
 * earlier one has left. One large array would be copied by several of the collector's threads at once.
 */
final class MergeBuffer {
    @SuppressWarnings("ArrayRecordComponent")
    record Region(byte[] bytes, int start, int length) {}

    private static final int SLAB_BYTES = 2 << 20;

    private final List<byte[]> slabs = new ArrayList<>();
    private final double fittingShare;
    private int usedOfLastSlab;

    /** @param wantedBytes all that the merge will read */
    MergeBuffer(long wantedBytes, int budgetBytes) {
        fittingShare = (double) budgetBytes / Math.max(1, wantedBytes);
    }

    /** One region if all of an input fits, and otherwise two, to be filled by turns. None if it wants nothing. */
    synchronized List<Region> regionsFor(int wantedBytes) {
        if (wantedBytes == 0) {
            return List.of();
        }
        if (fittingShare >= 1 && wantedBytes <= SLAB_BYTES) {
            return List.of(take(wantedBytes));
        }
        int length = (int) Math.min(SLAB_BYTES, Math.min(1, fittingShare / 2) * wantedBytes);
        return List.of(take(length), take(length));
    }

    private Region take(int length) {
        if (slabs.isEmpty() || usedOfLastSlab + length > SLAB_BYTES) {
            slabs.add(Buffers.take(SLAB_BYTES));
            usedOfLastSlab = 0;
        }
        usedOfLastSlab += length;
        return new Region(slabs.get(slabs.size() - 1), usedOfLastSlab - length, length);
    }

    /** Only when no read into it is under way. */
    synchronized void giveBack() {
        slabs.forEach(Buffers::giveBack);
    }
}
