package io.tidemark.node.api;

import io.tidemark.core.Deadline;
import io.tidemark.core.HeapAccount;
import io.tidemark.core.Requester;
import io.tidemark.core.Scheduler;
import io.tidemark.node.http.Exchange;
import io.tidemark.node.http.Lane;
import io.tidemark.node.http.Route;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/** Holds lookups, scans and plans to a share of the cores once they prove large, and ends them when their caller leaves. */
public final class BoundedReads {
    private static final Set<Lane> OF_READS = Set.of(Lane.LOOKUP, Lane.SCAN, Lane.CATALOG);

    private record Reader(Exchange exchange) implements Requester {
        @Override
        public boolean isWaiting() {
            return exchange.clientMayBeWaiting();
        }

        @Override
        public Duration longestInLine() {
            return Deadline.LONGEST_IN_LINE;
        }

        @Override
        public void stepAside() {
            exchange.stepAside();
        }

        @Override
        public void awaitWhole(HeapAccount account) {
            exchange.awaitMemory(account, exchange.sizeOf(account));
        }

        @Override
        public Scheduler.Bound lendMemory() {
            return exchange.lendMemory()::run;
        }
    }

    private BoundedReads() {}

    public static List<Route> among(List<Route> routes, Scheduler scheduler) {
        return routes.stream()
                .map(route -> OF_READS.contains(route.lane()) ? bounded(route, scheduler) : route)
                .toList();
    }

    private static Route bounded(Route route, Scheduler scheduler) {
        return route.running(exchange -> {
            try (var _ = scheduler.bound(new Reader(exchange))) {
                route.action().handle(exchange);
            }
        });
    }
}
