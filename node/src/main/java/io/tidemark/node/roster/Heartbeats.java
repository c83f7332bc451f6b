package io.tidemark.node.roster;

import io.tidemark.core.FeatureLevel;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Lifetime;
import io.tidemark.engine.rpc.ServerDirectory;
import io.tidemark.node.http.HttpTransport;
import io.tidemark.node.http.Lane;
import io.tidemark.node.http.Route;
import io.tidemark.store.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Fills a server's roster from the calls that it takes, and keeps it on the other servers' rosters. */
public final class Heartbeats implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofSeconds(1);
    private static final Duration DIRECTORY_INTERVAL = Duration.ofSeconds(10);

    private final Roster roster;
    private final HttpTransport transport;
    private final Scheduler scheduler;
    private final ServerDirectory directory;
    private final StoreLevel storeLevel;
    private final Lifetime lifetime;
    private final SilentServers silent = new SilentServers();
    private volatile List<String> listed = List.of();

    public Heartbeats(Roster roster, HttpTransport transport, Scheduler scheduler, ObjectStore store) {
        this.roster = roster;
        this.transport = transport;
        this.scheduler = scheduler;
        this.directory = new ServerDirectory(store);
        this.storeLevel = new StoreLevel(store);
        this.lifetime = new Lifetime(scheduler);
    }

    /** The same routes, which now note the nodes that call, and one for heartbeats. */
    public List<Route> listeningOn(List<Route> routes) {
        return Stream.concat(
                        routes.stream(),
                        Stream.of(HttpTransport.route(HttpTransport.GREETING_PATH, greeting -> greeting)))
                .map(route -> route.lane() == Lane.INTERNAL ? listening(route) : route)
                .toList();
    }

    /** Call it once {@link OlderServers} has found none, and before the server enters the directory. */
    public void join() {
        if (directory.urls().isEmpty()) {
            storeLevel.beginIfNew(roster.ownLevel());
        }
        int level = Math.max(FeatureLevel.LEAST, storeLevel.read());
        // A server of 0.5.0 that comes later begins at the stored level.
        storeLevel.raise(level);
        roster.startAt(level);
    }

    /** Only a server that proves that it uses this very store counts. */
    public boolean findsAServingPeer() {
        List<String> others = directory.urls();
        return scheduler
                .map(others, Math.max(1, others.size()), url -> transport.healthy(url, INTERVAL))
                .contains(true);
    }

    public void start() {
        lifetime.repeat("Noting the feature level", INTERVAL, () -> storeLevel.raise(roster.agreedLevel()));
        lifetime.repeat("Finding servers", DIRECTORY_INTERVAL, this::findServers);
        lifetime.repeat("Greeting servers", INTERVAL, () -> {
            roster.review();
            greet();
            silent.afterARound(listed, roster.liveServers()).stream()
                    .filter(url -> !roster.isOwn(url))
                    .forEach(url -> scheduler.start(() -> lifetime.attempt("Forgetting " + url, () -> forget(url))));
        });
    }

    @Override
    public void close() {
        lifetime.end();
    }

    private Route listening(Route route) {
        return route.running(exchange -> {
            if (exchange.header(HttpTransport.CARD_HEADER).map(roster::heard).orElse(false)) {
                scheduler.start(() -> lifetime.attempt("Finding servers", this::findServers));
            }
            route.action().handle(exchange);
        });
    }

    /** If it is alive after all, it enters itself again, and the workers that it answers stay with it meanwhile. */
    private void forget(String url) {
        directory.remove(url);
        findServers();
    }

    private void findServers() {
        listed = directory.urls();
        greet();
    }

    private void greet() {
        listed.forEach(url -> scheduler.start(() -> {
            try {
                transport.call(url, HttpTransport.GREETING_PATH, new byte[0], INTERVAL);
            } catch (TidemarkException away) {
                // Its own silence puts it on the roster as gone.
            }
        }));
    }
}
