package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.Lifetime;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** After an Error a loop goes on, or else its node exits. */
class ErrorsInTheBackgroundTest {
    @Test
    void aLoopGoesOnAfterAStepRanOutOfMemory() {
        AtomicInteger steps = new AtomicInteger();
        try (SystemScheduler scheduler = new SystemScheduler()) {
            new Lifetime(scheduler).repeat("Testing", Duration.ofMillis(1), () -> {
                if (steps.incrementAndGet() == 1) {
                    throw new OutOfMemoryError("planned");
                }
            });
            Api.eventually().until(() -> steps.get() > 1);
        }
    }

    @Test
    void aNodeExitsWhenAnErrorEndsWorkThatNobodyAwaits(@TempDir Path dir) throws Exception {
        Path log = dir.resolve("log");
        Process node = new ProcessBuilder(
                        System.getProperty("java.home") + "/bin/java",
                        "-Xmx512m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        FailingNode.class.getName(),
                        "--role=server",
                        "--listen=127.0.0.1:0",
                        "--store=" + dir.resolve("store"),
                        "--dir=" + dir.resolve("node"))
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        try {
            assertThat(node.waitFor(2, TimeUnit.MINUTES)).isTrue();
            assertThat(node.exitValue()).isEqualTo(NodeCommand.EXIT_ON_ERROR);
            assertThat(Files.readString(log)).contains("StackOverflowError: planned");
        } finally {
            node.destroyForcibly();
        }
    }

    static final class FailingNode {
        private FailingNode() {}

        static void main(String[] arguments) {
            Thread.ofPlatform().start(() -> NodeCommand.main(arguments));
            Api.eventually()
                    .dontCatchUncaughtExceptions()
                    .until(() -> Thread.getDefaultUncaughtExceptionHandler() != null);
            new SystemScheduler().after(Duration.ZERO, () -> {
                throw new StackOverflowError("planned");
            });
        }
    }
}
