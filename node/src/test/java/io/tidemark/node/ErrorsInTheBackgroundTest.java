package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.Lifetime;
import io.tidemark.store.FolderMark;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.iceberg.util.ThreadPools;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;
import org.slf4j.helpers.NOP_FallbackServiceProvider;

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
        assertThat(outputOf(FailingNode.class, dir, NodeCommand.EXIT_ON_ERROR)).contains("StackOverflowError: planned");
    }

    @Test
    void aNodeSaysWhyItExitsEvenWhileItsLoggerIsStarting(@TempDir Path dir) throws Exception {
        assertThat(outputOf(NodeWithNoLoggerYet.class, dir, NodeCommand.EXIT_ON_ERROR))
                .contains("StackOverflowError: planned");
    }

    @Test
    void aServersFirstIcebergScanMayComeWhileItStops(@TempDir Path dir) throws Exception {
        assertThat(outputOf(StoppingNode.class, dir, 0)).contains("The pool is there");
    }

    private static String outputOf(Class<?> program, Path dir, int status) throws Exception {
        Path log = dir.resolve("log");
        FolderMark.init(dir.resolve("store").toUri());
        Process node = new ProcessBuilder(
                        System.getProperty("java.home") + "/bin/java",
                        "-Xmx512m",
                        "-cp",
                        System.getProperty("java.class.path"),
                        program.getName(),
                        "--role=server",
                        "--listen=127.0.0.1:0",
                        "--store=" + dir.resolve("store"),
                        "--dir=" + dir.resolve("node"))
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        try {
            assertThat(node.waitFor(2, TimeUnit.MINUTES)).isTrue();
            assertThat(node.exitValue()).isEqualTo(status);
            return Files.readString(log);
        } finally {
            node.destroyForcibly();
        }
    }

    static final class StoppingNode {
        private StoppingNode() {}

        static void main(String[] arguments) {
            Node.start(NodeOptions.parse(List.of(arguments)));
            Runtime.getRuntime()
                    .addShutdownHook(
                            new Thread(() -> System.out.println("The pool is there: " + ThreadPools.getWorkerPool())));
            System.exit(0);
        }
    }

    public static final class NodeWithNoLoggerYet extends NOP_FallbackServiceProvider {
        private static final CompletableFuture<Void> STARTING = new CompletableFuture<>();

        @Override
        public void initialize() {
            STARTING.complete(null);
            new CompletableFuture<Void>().join();
        }

        static void main(String[] arguments) {
            System.setProperty(LoggerFactory.PROVIDER_PROPERTY_KEY, NodeWithNoLoggerYet.class.getName());
            Thread.ofPlatform().start(() -> NodeCommand.main(arguments));
            STARTING.join();
            new SystemScheduler().after(Duration.ZERO, () -> {
                throw new StackOverflowError("planned");
            });
        }
    }

    static final class FailingNode {
        private FailingNode() {}

        static void main(String[] arguments) {
            Thread.ofPlatform().start(() -> NodeCommand.main(arguments));
            // Awaitility would put back the handler that it found, which may be none.
            while (Thread.getDefaultUncaughtExceptionHandler() == null) {
                Thread.onSpinWait();
            }
            new SystemScheduler().after(Duration.ZERO, () -> {
                throw new StackOverflowError("planned");
            });
        }
    }
}
