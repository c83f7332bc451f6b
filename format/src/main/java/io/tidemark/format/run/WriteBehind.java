package io.tidemark.format.run;

import io.tidemark.core.Buffers;
import io.tidemark.core.Heap;
import io.tidemark.core.HeapAccount;
import io.tidemark.core.Scheduler;
import io.tidemark.store.Upload;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/** Gathers small writes into large ones, and lets the store take each while the caller makes the next. */
final class WriteBehind implements AutoCloseable {
    /** Becomes the owner of each buffer once the store has taken its bytes. */
    interface Sent {
        Sent RECYCLE = (offset, buffer, length) -> Buffers.giveBack(buffer);

        void accept(long offset, byte[] buffer, int length);
    }

    private final Upload upload;
    private final Sent sent;
    private final Scheduler scheduler;
    private final int writeBytes;
    private final int mostWaiting;
    private final Heap.Claim memory;
    private final Deque<CompletableFuture<?>> waiting = new ArrayDeque<>();
    private byte[] buffer = {};
    private int size;
    private long sentBytes;
    private CompletableFuture<?> writing = CompletableFuture.completedFuture(true);

    /** @param mostWaiting how many writes the caller may be ahead of the store, if the heap has room for them */
    WriteBehind(Upload upload, Scheduler scheduler, int writeBytes, int mostWaiting, Sent sent) {
        this.sent = sent;
        this.upload = upload;
        this.scheduler = scheduler;
        this.writeBytes = writeBytes;
        this.mostWaiting = mostWaiting;
        this.memory = scheduler.heap().claim(HeapAccount.BUILD_BUFFERS);
    }

    void write(byte[] bytes, int length) {
        if (size > 0 && size + length > writeBytes) {
            byte[] full = buffer;
            int fullSize = size;
            buffer = Buffers.take(writeBytes);
            size = 0;
            awaitRoom();
            writing = writing.thenCompose(before -> scheduler.start(() -> send(full, fullSize)));
            waiting.add(writing);
        }
        if (size + length > buffer.length) {
            buffer = Buffers.grow(buffer, size, Math.max(size + length, Math.min(writeBytes, 4 * size)));
        }
        System.arraycopy(bytes, 0, buffer, size, length);
        size += length;
    }

    /** Call it once, after the last write. */
    void finish() {
        scheduler.await(writing);
        memory.close();
        send(buffer, size);
        upload.finish();
    }

    private void awaitRoom() {
        while (!waiting.isEmpty()
                && (waiting.element().isDone()
                        || waiting.size() >= mostWaiting
                        || !memory.raiseTo((long) waiting.size() * writeBytes, writeBytes))) {
            scheduler.await(waiting.remove());
        }
    }

    private void send(byte[] bytes, int length) {
        upload.write(bytes, 0, length);
        sent.accept(sentBytes, bytes, length);
        sentBytes += length;
    }

    /** Discards an unfinished object, once any write to it has ended. */
    @Override
    public void close() {
        memory.close();
        writing = writing.whenComplete((unused, failure) -> upload.close());
    }
}
