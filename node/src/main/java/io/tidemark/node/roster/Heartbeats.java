package io.tidemark.node.roster;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Lifetime;
import io.tidemark.engine.cluster.rpc.ServerDirectory;
import io.tidemark.node.http.HttpTransport;
import io.tidemark.node.http.Lane;
import io.tidemark.node.http.Route;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.change.Fenced;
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

    /** Call it before the server enters the directory or touches a table, whose level it would raise under older servers. */
    public void join() {
        List<String> others = directory.urls();
        scheduler.map(others, Math.max(1, others.size()), url -> {
            transport.requireNoOlderServer(url);
            return url;
        });
        if (others.isEmpty()) {
            storeLevel.beginIfNew(roster.ownLevel());
        }
        roster.startAt(storeLevel.read());
    }

    /**
     * For a store that was restored. Its tables must skip the lost instants before their next commit, so the level that can say so
     * does not wait for its delay. A server that is serving already has either done this or is older, and then the level waits.
     */
    public void allowSkips() {
        if (storeLevel.read() < Fenced.SKIP_LEVEL) {
            if (!findsAServingPeer()) {
                if (roster.ownLevel() < Fenced.SKIP_LEVEL) {
                    throw ErrorCode.INVALID.error(
                            "The store was restored or copied, and at feature level " + roster.ownLevel()
                                    + " its tables would give the instants of lost commits to new ones. Leave --feature-level out, or give "
                                    + Fenced.SKIP_LEVEL + ".");
                }
                storeLevel.raise(Fenced.SKIP_LEVEL);
            }
        }
        roster.startAt(storeLevel.read());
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
