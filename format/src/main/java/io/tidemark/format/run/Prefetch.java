package io.tidemark.format.run;

import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import java.util.List;

/** Does many of a merge's first reads with few requests, where it can. The merge reads the rest from its store. */
public interface Prefetch {
    Prefetch NONE = reads -> {};

    /** Bytes that are wanted at a place in an array. */
    final class Read {
        private final Slice slice;
        private final byte[] target;
        private final int offset;
        private boolean filled;

        public Read(Slice slice, byte[] target, int offset) {
            this.slice = slice;
            this.target = target;
            this.offset = offset;
        }

        public Slice slice() {
            return slice;
        }

        public boolean filled() {
            return filled;
        }

        public Read fillFrom(ObjectStore store) {
            store.read(slice, null, target, offset);
            filled = true;
            return this;
        }

        public void fillFrom(byte[] source, int start) {
            System.arraycopy(source, start, target, offset, (int) slice.length());
            filled = true;
        }
    }

    void fill(List<Read> reads);
}
