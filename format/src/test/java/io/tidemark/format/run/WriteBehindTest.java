package io.tidemark.format.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.SystemScheduler;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Upload;
import io.tidemark.store.wrapper.ForwardingStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class WriteBehindTest {
    private final SystemScheduler scheduler = new SystemScheduler();
    private final MemoryStore stored = new MemoryStore();
    private final AtomicInteger names = new AtomicInteger();
    private final List<String> calls = new CopyOnWriteArrayList<>();
    private final List<String> kept = new ArrayList<>();
    private final CompletableFuture<Boolean> storeAnswers = new CompletableFuture<>();
    private final CompletableFuture<Boolean> firstIsClosed = new CompletableFuture<>();
    private final PutTimes impatient = new PutTimes(Duration.ofMillis(1));

    WriteBehindTest() {
        impatient.note(Duration.ZERO);
    }

    @AfterEach
    void stop() {
        storeAnswers.complete(true);
        scheduler.close();
    }

    @Test
    void aWriterGoesOnWhileTheStoreIsBehindAndItsBytesStayInOrder() {
        try (WriteBehind out = fiveBytes(4, null, location -> storeAnswers.join())) {
            storeAnswers.complete(true);
            assertThat(stored.get(out.finish())).containsExactly(0, 1, 2, 3, 4);
        }
    }

    @Test
    void aWriteThatFailsInTheBackgroundKeepsTheObjectFromAppearing() {
        try (WriteBehind out = writer(1, null, location -> {
            throw ErrorCode.UNAVAILABLE.error("The disk is full");
        })) {
            out.write(new byte[1], 1);
            out.write(new byte[1], 1);
            assertThatThrownBy(out::finish).hasMessage("The disk is full");
        }
        assertThat(calls).containsExactly("write 0", "close 0");
    }

    @Test
    void aLatePieceIsPutUnderAnotherNameAndTheFirstNeverAppears() {
        try (WriteBehind out = fiveBytes(5, impatient, location -> {
            if (location.equals("0")) {
                storeAnswers.join();
            }
        })) {
            assertThat(out.finish()).isEqualTo("1");
        }
        storeAnswers.complete(true);
        firstIsClosed.join();

        assertThat(stored.get("1")).containsExactly(0, 1, 2, 3, 4);
        assertThat(stored.stat("0")).isEmpty();
        assertThat(kept).containsExactly("1@0", "1@1", "1@2", "1@3", "1@4");
    }

    @Test
    void aSecondPutThatFailsLeavesTheResultToTheFirst() {
        try (WriteBehind out = fiveBytes(5, impatient, location -> {
            if (location.equals("1")) {
                storeAnswers.complete(true);
                throw ErrorCode.UNAVAILABLE.error("The disk is full");
            }
            storeAnswers.join();
        })) {
            assertThat(out.finish()).isEqualTo("0");
        }
        assertThat(stored.get("0")).containsExactly(0, 1, 2, 3, 4);
    }

    @Test
    void aPieceThatWasNotHeldWholeIsWaitedFor() {
        try (WriteBehind out = fiveBytes(2, impatient, location -> scheduler.sleep(Duration.ofMillis(10)))) {
            assertThat(stored.get(out.finish())).containsExactly(0, 1, 2, 3, 4);
        }
        assertThat(names).hasValue(1);
    }

    private WriteBehind fiveBytes(int mostWaiting, @Nullable PutTimes times, Consumer<String> duringWrites) {
        WriteBehind out = writer(mostWaiting, times, duringWrites);
        for (byte next = 0; next < 5; next++) {
            out.write(new byte[] {next}, 1);
        }
        return out;
    }

    private WriteBehind writer(int mostWaiting, @Nullable PutTimes times, Consumer<String> duringWrites) {
        return new WriteBehind(
                watched(duringWrites),
                () -> Integer.toString(names.getAndIncrement()),
                scheduler,
                new WriteBehind.Sizes(1, mostWaiting),
                (location, offset, buffer, length) -> kept.add(location + "@" + offset),
                times);
    }

    private ObjectStore watched(Consumer<String> duringWrites) {
        return new ForwardingStore(stored) {
            @Override
            public Upload upload(String location) {
                Upload upload = stored.upload(location);
                return new Upload() {
                    @Override
                    public void write(byte[] bytes, int offset, int length) {
                        calls.add("write " + location);
                        duringWrites.accept(location);
                        upload.write(bytes, offset, length);
                    }

                    @Override
                    public void finish() {
                        calls.add("finish " + location);
                        upload.finish();
                    }

                    @Override
                    public void close() {
                        calls.add("close " + location);
                        if (location.equals("0")) {
                            firstIsClosed.complete(true);
                        }
                    }
                };
            }
        };
    }
}
