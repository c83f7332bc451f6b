package io.tidemark.store;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** An object being written. It appears whole on {@link #finish}; closing without that discards it. */
public abstract class Upload extends OutputStream {
    @Override
    public abstract void write(byte[] bytes, int offset, int length);

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    /** As {@link #write}. The future ends with the requests that this call began and left running, if any. */
    public CompletableFuture<?> send(byte[] bytes, int offset, int length) {
        write(bytes, offset, length);
        return CompletableFuture.completedFuture(true);
    }

    public abstract void finish();

    @Override
    public abstract void close();

    /** An upload that is held in memory, and handed over whole when it is finished. */
    public static Upload buffered(Consumer<byte[]> finished) {
        ByteArrayOutputStream buffer = new ByteArrayOutputStream();
        return new Upload() {
            @Override
            public void write(byte[] bytes, int offset, int length) {
                buffer.write(bytes, offset, length);
            }

            @Override
            public void finish() {
                finished.accept(buffer.toByteArray());
            }

            @Override
            public void close() {}
        };
    }
}
