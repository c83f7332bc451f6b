package io.tidemark.node.http;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.jspecify.annotations.Nullable;

/** Takes each request past the guard and the limits to its route. */
final class Dispatcher extends Handler.Abstract {
    static final String ROUTE_NAME = "tidemark.route";

    private static final Duration[] LATENCY_BUCKETS = LongStream.of(1, 2, 5, 10, 20, 50, 100, 200, 500, 1000, 5000)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);
    private static final HttpFields BROWSER_RULES = HttpFields.build()
            .put("X-Content-Type-Options", "nosniff")
            .put(HttpHeader.CACHE_CONTROL, "no-store")
            .asImmutable();

    private static final int MOST_PATHS_REMEMBERED = 512;

    private record Outcome(String route, int status) {}

    private record Address(RouteTable routes, String method, String path) {
        Optional<RouteTable.Match> match() {
            return routes.find(method, path);
        }
    }

    /** Trying the routes' patterns in turn costs a twentieth of a lookup. */
    private final Cache<Address, Optional<RouteTable.Match>> matches = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MOST_PATHS_REMEMBERED)
            .build();

    final HungRequests hung = new HungRequests();

    private final Guard guard;
    private final Admission admission;
    private final ErrorStyle errors;
    private final MeterRegistry metrics;
    private final Map<Outcome, Timer> timers = new ConcurrentHashMap<>();
    private volatile @Nullable RouteTable routes;
    private volatile String startNote = "";

    Dispatcher(Guard guard, Admission admission, ErrorStyle errors, MeterRegistry metrics) {
        this.guard = guard;
        this.admission = admission;
        this.errors = errors;
        this.metrics = metrics;
    }

    void explainStart(String note) {
        startNote = note;
    }

    void serve(List<Route> served) {
        routes = new RouteTable(served);
    }

    @Override
    public boolean handle(Request request, Response response, Callback done) {
        Callback callback = Callback.from(() -> finish(request, done), done::failed);
        String name = "none";
        try {
            String path = Request.getPathInContext(request);
            RouteTable.Match match = matches.get(
                            new Address(routes(request), request.getMethod(), path), Address::match)
                    .orElse(null);
            if (match == null) {
                guard.identify(request);
                throw ErrorCode.NOT_FOUND.error("This node has no route " + request.getMethod() + " " + path);
            }
            Route route = match.route();
            name = nameOf(route);
            AuthorizedRequest visit = new AuthorizedRequest(
                    request, route.open() ? guard.identifyOrStranger(request) : guard.identify(request));
            visit.require(route.access());
            CompletableFuture<Boolean> place = admission.seekPlace(route.lane());
            if (place.isDone()) {
                answer(match, place.join(), visit, response, callback);
            } else {
                var unused = place.thenAccept(granted ->
                        request.getContext().execute(() -> answer(match, granted, visit, response, callback)));
            }
        } catch (RuntimeException e) {
            fail(e, name, response, callback);
        }
        return true;
    }

    private void answer(
            RouteTable.Match match, boolean hasPlace, AuthorizedRequest visit, Response response, Callback callback) {
        String name = nameOf(match.route());
        try {
            run(match, hasPlace, visit.request(), response, visit);
            record(visit.request(), name, response.getStatus());
            callback.succeeded();
        } catch (IOException | RuntimeException | StackOverflowError e) {
            fail(e, name, response, callback);
        } catch (Error e) {
            callback.failed(e);
        }
    }

    private void fail(Throwable cause, String routeName, Response response, Callback callback) {
        TidemarkException error = Failures.classify(cause);
        ErrorStyle.Reply reply = Failures.replyTo(response.getRequest(), error, errors);
        record(response.getRequest(), routeName, reply.status());
        Failures.report(response, error, reply, callback);
    }

    private static String nameOf(Route route) {
        return route.method() + " " + route.path();
    }

    /** Many clients read no reply until they have sent everything, and would see a reset if the rest went unread. */
    private static void finish(Request request, Callback done) {
        boolean neverSent =
                request.getHeaders().contains(HttpHeader.EXPECT) && Request.getContentBytesRead(request) == 0;
        if (neverSent) {
            done.succeeded();
        } else {
            Content.Source.consumeAll(request, Callback.from(done::succeeded));
        }
    }

    private RouteTable routes(Request request) {
        return Optional.ofNullable(routes)
                .orElseThrow(() -> ErrorCode.UNAVAILABLE.error(("This node is starting. "
                                + (guard.identifyOrStranger(request).seesStores() ? startNote : ""))
                        .strip()));
    }

    private void run(
            RouteTable.Match match, boolean hasPlace, Request request, Response response, AuthorizedRequest visit)
            throws IOException {
        Route route = match.route();
        try (Admission.Ticket ticket = admission.admit(
                route.lane(), hasPlace, Request.getPathInContext(request), () -> ClientConnection.cut(request))) {
            ticket.allowBody(request.getLength());
            RequestBody body = new RequestBody(Request.asInputStream(request), ticket);
            ReplyBody reply = new ReplyBody(response, ticket);
            response.getHeaders().add(BROWSER_RULES);
            Consumer<TidemarkException> refusal = error ->
                    reply.preempt(() -> Failures.reportAndClose(response, Failures.replyTo(request, error, errors)));
            try {
                if (route.lane() != Lane.INTERNAL) {
                    hung.begin(refusal);
                }
                Exchange exchange = new Exchange(response, match.pathParameters(), ticket, body, reply, visit);
                checkQuery(route, exchange);
                visit.run(route.action(), exchange);
            } catch (RuntimeException e) {

                throw body.failure().isPresent() ? body.failure().get() : e;
            } finally {
                hung.end(refusal);
                reply.take();
            }

            reply.complete();
        }
    }

    private static void checkQuery(Route route, Exchange exchange) {
        for (String name : exchange.queryNames()) {
            if (!route.isPrefix() && !route.open() && !route.query().contains(name)) {
                throw ErrorCode.INVALID.error(
                        "Unknown query parameter '" + name + "'. The parameters here are " + route.query());
            }
        }
    }

    private void record(Request request, String route, int status) {
        Outcome outcome = new Outcome(request.getAttribute(ROUTE_NAME) instanceof String own ? own : route, status);
        timers.computeIfAbsent(
                        outcome,
                        _ -> Timer.builder("tidemark.http.requests")
                                .description("HTTP requests, from the first byte in to the last byte out")
                                .tags("route", outcome.route(), "status", Integer.toString(outcome.status()))
                                .serviceLevelObjectives(LATENCY_BUCKETS)
                                .register(metrics))
                .record(System.nanoTime() - request.getBeginNanoTime(), TimeUnit.NANOSECONDS);
    }
}
