package io.tidemark.migrate;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.Settings;
import io.tidemark.engine.cluster.server.Membership;
import io.tidemark.engine.cluster.server.Migrations;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.log.LogMemory;
import java.net.URI;
import java.util.List;
import java.util.Map;

/** A started server, which the others in its map can reach. */
final class RunningServer implements AutoCloseable {
    static final String LAKE = "file:///lake/";

    final NodeContext node;
    final Server server;
    volatile int agreedLevel;

    private final SystemScheduler scheduler = new SystemScheduler();
    private final Runnable leave;

    RunningServer(
            Map<String, Server> reachable, String url, ObjectStore store, Migrations migrations, int agreedLevel) {
        this.agreedLevel = agreedLevel;
        this.node = new NodeContext(
                scheduler,
                store,
                new ReadCache(scheduler, 0),
                (to, message, _) -> {
                    if (reachable.get(to) instanceof Server other) {
                        return other.handle(message);
                    }
                    throw ErrorCode.UNAVAILABLE.error(to + " has stopped");
                },
                new SimpleMeterRegistry(),
                Settings.DEFAULT);
        Membership membership = new Membership() {
            @Override
            public int agreedLevel() {
                return RunningServer.this.agreedLevel;
            }
        };
        this.server = new Server(
                node,
                url,
                new ImportPolicy(List.of(URI.create(LAKE)), List.of()),
                membership,
                LogMemory.NONE,
                migrations);
        this.leave = () -> reachable.remove(url);
        reachable.put(url, server);
        server.start();
    }

    @Override
    public void close() {
        leave.run();
        server.close();
        scheduler.close();
    }
}
