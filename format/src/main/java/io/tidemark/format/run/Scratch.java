package io.tidemark.format.run;

import java.io.IOException;

/** A place outside the heap for bytes that can be had again. What it gives back is never trusted. */
public interface Scratch {
    /** For a process that has no disk of its own, such as a simulated one. */
    Scratch IN_HEAP = bytes -> (offset, target, length) -> System.arraycopy(bytes, offset, target, 0, length);

    interface Kept {
        void read(int offset, byte[] target, int length) throws IOException;

        /** Later reads may fail. */
        default void free() {}
    }

    Kept keep(byte[] bytes) throws IOException;
}
