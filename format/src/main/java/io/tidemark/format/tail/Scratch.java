package io.tidemark.format.tail;

import java.io.IOException;

/** A place outside the heap for bytes that can be made again. What it gives back is never trusted. */
public interface Scratch {
    /** For a process that has no disk of its own, such as a simulated one. */
    Scratch IN_HEAP = bytes -> (offset, target) -> System.arraycopy(bytes, offset, target, 0, target.length);

    /** Its space is freed once it is unreachable. */
    interface Kept {
        void read(int offset, byte[] target) throws IOException;
    }

    Kept keep(byte[] bytes) throws IOException;
}
