package io.tidemark.engine.follow;

import io.tidemark.core.Scheduler;
import io.tidemark.format.key.KeyVisitor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Reads equality deletes in portions that fit a worker's heap, whatever their writers have counted. It is used once.
 */
final class KeyPasses {
    private static final int BYTES_BESIDE_A_KEY = 48;

    private final BiConsumer<Deletion, KeyVisitor> reader;
    private final long mostBytes;
    private final Consumer<List<DeletedKeys.Part>> pass;
    private final AtomicLong bytes = new AtomicLong();
    private final List<DeletedKeys.Part> held = new ArrayList<>();

    KeyPasses(BiConsumer<Deletion, KeyVisitor> reader, long mostBytes, Consumer<List<DeletedKeys.Part>> pass) {
        this.reader = reader;
        this.mostBytes = mostBytes;
        this.pass = pass;
    }

    /** For files that should fit together. If they do not, they are read again in turn. */
    void readAtOnce(List<Deletion> deletions, Scheduler scheduler, int parallel) {
        List<DeletedKeys.Part> whole = scheduler.map(deletions, parallel, deletion -> {
            List<byte[]> keys = new ArrayList<>();
            reader.accept(deletion, (_, key, start, end) -> {
                if (hasRoomFor(end - start)) {
                    keys.add(Arrays.copyOfRange(key, start, end));
                }
            });
            return new DeletedKeys.Part(deletion, keys);
        });
        if (bytes.getAndSet(0) <= mostBytes) {
            pass.accept(whole);
        } else {
            whole.forEach(part -> part.keys().clear());
            readInTurn(deletions);
        }
    }

    void readInTurn(List<Deletion> deletions) {
        for (Deletion deletion : deletions) {
            held.add(new DeletedKeys.Part(deletion, new ArrayList<>()));
            reader.accept(deletion, (_, key, start, end) -> {
                held.getLast().keys().add(Arrays.copyOfRange(key, start, end));
                if (!hasRoomFor(end - start)) {
                    endPass();
                    held.add(new DeletedKeys.Part(deletion, new ArrayList<>()));
                }
            });
        }
        endPass();
    }

    private boolean hasRoomFor(int keyBytes) {
        return bytes.addAndGet((long) keyBytes + BYTES_BESIDE_A_KEY) <= mostBytes;
    }

    private void endPass() {
        pass.accept(List.copyOf(held));
        held.clear();
        bytes.set(0);
    }
}
