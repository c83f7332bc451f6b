package io.tidemark.node.roster;

import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Lifetime;
import io.tidemark.node.http.HttpTransport;
import io.tidemark.node.http.Lane;
import io.tidemark.node.http.Route;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Fills a server's roster from the calls that it takes, and keeps it on the other servers' rosters. */
public final class Heartbeats implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofSeconds(1);
    private static final Duration DIRECTORY_INTERVAL = Duration.ofSeconds(10);

    private final Roster roster;
    private final HttpTransport transport;
    private final Scheduler scheduler;
    private final Supplier<List<String>> directory;
    private final Lifetime lifetime;
    private volatile List<String> listed = List.of();

    public Heartbeats(Roster roster, HttpTransport transport, Scheduler scheduler, Supplier<List<String>> directory) {
        this.roster = roster;
        this.transport = transport;
        this.scheduler = scheduler;
        this.directory = directory;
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

    public void start() {
        scheduler.start(() -> {
            lifetime.attempt("Looking for older servers", () -> roster.foundAtStart(anOlderServerAnswers()));
            roster.foundAtStart(false);
        });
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

    private boolean anOlderServerAnswers() {
        List<CompletableFuture<Boolean>> answers = directory.get().stream()
                .map(url -> scheduler.fork(() -> transport.isOlderServer(url)))
                .toList();
        return answers.stream().anyMatch(scheduler::await);
    }

    private void findServers() {
        listed = directory.get();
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
