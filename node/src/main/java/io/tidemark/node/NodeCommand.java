package io.tidemark.node;

import io.tidemark.core.TidemarkException;
import io.tidemark.node.local.ProcessGroup;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Runs a node until the process is told to stop. It has a main method so that a node starts without the whole CLI. */
@Command(
        name = "node",
        description = "Run one node in the foreground. It needs only the store's address to join a cluster.",
        sortOptions = false,
        footer = {
            "%nExamples:",
            "  tidemark init ./store; tidemark node --store ./store",
            "  TIDEMARK_TOKEN=... tidemark node --store s3://lake/tidemark --role server \\",
            "      --listen 0.0.0.0:7420 --allow s3://lake/shipments"
        })
public final class NodeCommand implements Callable<Integer> {
    private static final Map<String, String> LOG_FORMAT = Map.of(
            "defaultLogLevel", "warn",
            "log.io.tidemark", "info",
            // Delta Kernel warns of every table that has no checkpoint yet.
            "log.io.delta", "error",
            "showDateTime", "true",
            "dateTimeFormat", "yyyy-MM-dd'T'HH:mm:ss.SSSXXX",
            "showThreadName", "false",
            "showShortLogName", "true");

    /** For a worker that shares its machine with servers. Lowering its whole process would starve upkeep that is behind. */
    public static final String BESIDE_SERVERS_PROPERTY = "tidemark.beside.servers";

    /** As with the JVM's ExitOnOutOfMemoryError. */
    static final int EXIT_ON_ERROR = 3;

    @Mixin
    private NodeOptions options;

    public static void main(String[] arguments) {
        ProcessGroup.leaveIfAsked();
        System.exit(new CommandLine(new NodeCommand())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .execute(arguments));
    }

    @Override
    public Integer call() throws InterruptedException {
        LOG_FORMAT.forEach(
                (name, value) -> System.getProperties().putIfAbsent("org.slf4j.simpleLogger." + name, value));
        Thread.setDefaultUncaughtExceptionHandler(NodeCommand::exitOnError);
        boolean besideServers = Boolean.getBoolean(BESIDE_SERVERS_PROPERTY);
        if (besideServers) {
            LowPriority.forTheCompiler();
        }
        if (options.role.serves()) {
            HeapLead.start();
        }
        Node node;
        try {
            if (options.role.works() && options.slots(false) > 1) {
                PromotionLead.start(options.slots(false), besideServers);
                Thread.ofPlatform().name("warm-up").daemon().start(() -> {
                    if (besideServers) {
                        LowPriority.forThisThread();
                    }
                    WarmUp.run();
                });
            }
            node = Node.start(options, LowPriority::forThisThread);
            if (node.needsServerWarmUp()) {
                Thread.ofPlatform().name("warm-up").daemon().start(() -> ServerWarmUp.run(node::needsServerWarmUp));
            }
        } catch (TidemarkException e) {
            LoggerFactory.getLogger(Node.class).error("{}", e.getMessage());
            return 1;
        }
        Runtime.getRuntime().addShutdownHook(new Thread(node::close, "shutdown"));
        new CountDownLatch(1).await();
        return 0;
    }

    /** The node would look healthy with part of its work dead. Others take over from one that is gone. */
    private static void exitOnError(Thread thread, Throwable failure) {
        if (!(failure instanceof Error)) {
            LoggerFactory.getLogger(Node.class).error("Thread {} has failed", thread.getName(), failure);
            return;
        }
        try {
            // While another thread starts the logger, it only queues messages, and the halt would lose this one.
            System.err.println("The node exits, since thread " + thread.getName() + " has failed");
            failure.printStackTrace(System.err);
        } finally {
            Runtime.getRuntime().halt(EXIT_ON_ERROR);
        }
    }
}
