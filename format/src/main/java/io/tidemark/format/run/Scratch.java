package io.tidemark.format.run;

import java.io.IOException;
import java.util.Arrays;

/** A place outside the heap for bytes that can be had again. What it gives back is never trusted. */
public interface Scratch {
    /** For a process that has no disk of its own, such as a simulated one. */
    Scratch IN_HEAP = bytes ->
            (offset, target, targetOffset, length) -> System.arraycopy(bytes, offset, target, targetOffset, length);

    interface Kept {
        void read(int offset, byte[] target, int targetOffset, int length) throws IOException;

        default void read(int offset, byte[] target, int length) throws IOException {
            read(offset, target, 0, length);
        }

        /** Later reads may fail. */
        default void free() {}
    }

    Kept keep(byte[] bytes) throws IOException;

    /** Keeps the start of an array that the caller goes on using. */
    default Kept keepCopy(byte[] bytes, int length) throws IOException {
        return keep(Arrays.copyOf(bytes, length));
    }
}
