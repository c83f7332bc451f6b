package io.tidemark.store;

import java.io.OutputStream;

/** An object being written. It appears whole on {@link #finish}; closing without that discards it. */
public abstract class Upload extends OutputStream {
    @Override
    public abstract void write(byte[] bytes, int offset, int length);

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    public abstract void finish();

    @Override
    public abstract void close();
}
