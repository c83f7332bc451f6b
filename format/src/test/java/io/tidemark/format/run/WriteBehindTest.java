package io.tidemark.format.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.SystemScheduler;
import io.tidemark.store.Upload;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class WriteBehindTest {
    @Test
    void aWriterGoesOnWhileTheStoreIsBehindAndItsBytesStayInOrder() {
        CompletableFuture<Boolean> storeAnswers = new CompletableFuture<>();
        ByteArrayOutputStream stored = new ByteArrayOutputStream();
        Upload upload = Upload.buffered(stored::writeBytes);
        try (SystemScheduler scheduler = new SystemScheduler();
                WriteBehind out =
                        new WriteBehind(upload, scheduler, 1, 4, (offset, buffer, length) -> storeAnswers.join())) {
            for (byte next = 0; next < 5; next++) {
                out.write(new byte[] {next}, 1);
            }
            storeAnswers.complete(true);
            out.finish();
        }
        assertThat(stored.toByteArray()).containsExactly(0, 1, 2, 3, 4);
    }

    @Test
    void aWriteThatFailsInTheBackgroundKeepsTheObjectFromAppearing() {
        List<String> calls = new CopyOnWriteArrayList<>();
        Upload failing = new Upload() {
            @Override
            public void write(byte[] bytes, int offset, int length) {
                calls.add("write");
                throw ErrorCode.UNAVAILABLE.error("The disk is full");
            }

            @Override
            public void finish() {
                calls.add("finish");
            }

            @Override
            public void close() {
                calls.add("close");
            }
        };
        try (SystemScheduler scheduler = new SystemScheduler();
                WriteBehind out = new WriteBehind(failing, scheduler, 10, 1, WriteBehind.Sent.RECYCLE)) {
            out.write(new byte[8], 8);
            out.write(new byte[8], 8);
            assertThatThrownBy(out::finish).hasMessage("The disk is full");
        }
        assertThat(calls).containsExactly("write", "close");
    }
}
