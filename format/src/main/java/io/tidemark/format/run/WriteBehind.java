package io.tidemark.format.run;

import io.tidemark.core.Buffers;
import io.tidemark.core.Heap;
import io.tidemark.core.HeapAccount;
import io.tidemark.core.Scheduler;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Upload;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Writes one object. It gathers small writes into large ones, and lets the store take each while the caller makes the next. */
final class WriteBehind implements AutoCloseable {
    /** Becomes the owner of each buffer once the store has taken its bytes. */
    interface Sent {
        Sent RECYCLE = (location, offset, buffer, length) -> Buffers.giveBack(buffer);

        void accept(String location, long offset, byte[] buffer, int length);
    }

    /** @param mostWaiting how many writes the caller may be ahead of the store, if the heap has room for them */
    record Sizes(int writeBytes, int mostWaiting) {}

    @SuppressWarnings("ArrayRecordComponent")
    private record Part(long offset, byte[] buffer, int length, CompletableFuture<?> written) {}

    private final ObjectStore store;
    private final Supplier<String> newLocation;
    private final Scheduler scheduler;
    private final Sizes sizes;
    private final Sent sent;
    private final Heap.Claim memory;
    private final Put first;
    private final Deque<Part> held = new ArrayDeque<>();
    /** Set only while it holds every byte. */
    private @Nullable PutTimes times;

    private byte[] buffer = {};
    private int size;
    private long offset;

    /** @param times if given, an object that is late by them is put again under another name, which may lead to another store */
    WriteBehind(
            ObjectStore store,
            Supplier<String> newLocation,
            Scheduler scheduler,
            Sizes sizes,
            Sent sent,
            @Nullable PutTimes times) {
        this.store = store;
        this.newLocation = newLocation;
        this.scheduler = scheduler;
        this.sizes = sizes;
        this.sent = sent;
        this.times = times;
        this.first = new Put();
        this.memory = scheduler.heap().claim(HeapAccount.BUILD_BUFFERS);
    }

    void write(byte[] bytes, int length) {
        if (size > 0 && size + length > sizes.writeBytes) {
            awaitRoom();
            sendBuffer();
            buffer = Buffers.take(sizes.writeBytes);
        }
        if (size + length > buffer.length) {
            buffer = Buffers.grow(buffer, size, Math.max(size + length, Math.min(sizes.writeBytes, 4 * size)));
        }
        System.arraycopy(bytes, 0, buffer, size, length);
        size += length;
    }

    /** Call it once, after the last write. Returns the object's location. */
    String finish() {
        sendBuffer();
        CompletableFuture<String> stored = first.finish();
        String location = times == null ? scheduler.await(stored) : awaitOrPutAgain(stored, times);
        memory.close();
        held.forEach(part -> sent.accept(location, part.offset, part.buffer, part.length));
        held.clear();
        return location;
    }

    private String awaitOrPutAgain(CompletableFuture<String> stored, PutTimes usual) {
        long startNanos = scheduler.nanoTime();
        boolean inTime = scheduler.awaitDone(stored, usual.patience());
        usual.note(scheduler.since(startNanos));
        if (inTime) {
            return scheduler.await(stored);
        }
        try (Put second = new Put()) {
            held.forEach(part -> second.write(part.buffer, part.length));
            CompletableFuture<String> again = second.finish();
            // One that fails leaves the result to the other.
            return scheduler.await(stored.exceptionallyCompose(failure -> again)
                    .applyToEither(again.exceptionallyCompose(failure -> stored), location -> location));
        } finally {
            first.close();
        }
    }

    private void sendBuffer() {
        held.add(new Part(offset, buffer, size, first.write(buffer, size)));
        offset += size;
        size = 0;
    }

    private void awaitRoom() {
        while (!held.isEmpty()
                && ((times == null && held.element().written.isDone())
                        || held.size() >= sizes.mostWaiting
                        || !memory.raiseTo((long) held.size() * sizes.writeBytes, sizes.writeBytes))) {
            times = null;
            Part oldest = held.remove();
            scheduler.await(oldest.written);
            sent.accept(first.location, oldest.offset, oldest.buffer, oldest.length);
        }
    }

    /** Discards an unfinished object, once any write to it has ended. */
    @Override
    public void close() {
        memory.close();
        first.close();
    }

    /** One upload, whose steps run in turn in the background. */
    private final class Put implements AutoCloseable {
        final String location = newLocation.get();
        private final Upload upload = store.upload(location);
        private CompletableFuture<?> steps = CompletableFuture.completedFuture(true);
        /** From then on the buffers may hold other bytes, so the object must not appear. */
        private volatile boolean closed;

        CompletableFuture<?> write(byte[] bytes, int length) {
            return then(() -> upload.write(bytes, 0, length));
        }

        CompletableFuture<String> finish() {
            return then(upload::finish).thenApply(finished -> location);
        }

        private CompletableFuture<?> then(Runnable step) {
            steps = steps.thenCompose(before -> scheduler.start(() -> {
                if (closed) {
                    throw new CancellationException();
                }
                step.run();
            }));
            return steps;
        }

        @Override
        public void close() {
            if (!closed) {
                closed = true;
                steps = steps.whenComplete((unused, failure) -> upload.close());
            }
        }
    }
}
