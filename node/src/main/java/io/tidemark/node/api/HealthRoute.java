package io.tidemark.node.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.core.ErrorCode;
import io.tidemark.node.http.Json;
import io.tidemark.node.http.Lane;
import io.tidemark.node.http.Route;
import io.tidemark.store.health.StoreHealth;
import io.tidemark.store.health.StoreTrouble;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Tells a balancer whether to use this node. A store that can be passed over, and that fails every node alike, must not
 * take them all out of service, so it only shows in the reply.
 *
 * @param unfitness why the node's server has stood down, if it has
 * @param unreadableTables only their number is told, since this route needs no token
 */
public record HealthRoute(StoreHealth stores, Supplier<Optional<String>> unfitness, LongSupplier unreadableTables) {
    /** Tells whoever started this node that it, and no other, has the port. */
    public static final String PID_HEADER = "Tidemark-Pid";

    public Route route() {
        return Route.json("GET", "/health", Lane.PROBE, exchange -> {
                    ObjectNode health = health(exchange.visit().caller().seesStores());
                    exchange.setHeader(
                            PID_HEADER, Long.toString(ProcessHandle.current().pid()));
                    return health;
                })
                .withoutToken();
    }

    private ObjectNode health(boolean withPaths) {
        List<StoreTrouble> troubles = stores.troubles();
        Function<StoreTrouble, String> told = withPaths ? StoreTrouble::problem : StoreTrouble::withoutPaths;
        Optional<String> problem = troubles.stream()
                .filter(StoreTrouble::crippling)
                .map(told)
                .findFirst()
                .or(() -> troubles.stream()
                        .filter(StoreTrouble::outlastsCommits)
                        .map(trouble -> told.apply(trouble) + ", which is too slow for commits to end in time.")
                        .findFirst())
                .or(() ->
                        unfitness.get().map(why -> withPaths ? why : "This server has stood down. Its log says why."));
        if (problem.isPresent()) {
            throw ErrorCode.UNAVAILABLE.error(problem.get());
        }
        List<String> problems = new ArrayList<>(troubles.stream().map(told).toList());
        long unreadable = unreadableTables.getAsLong();
        if (unreadable > 0) {
            problems.add("This server cannot read the logs of " + unreadable + " table(s)");
        }
        return problems.isEmpty()
                ? Json.object().put("status", "ready")
                : Json.object().put("status", "degraded").putPOJO("problems", problems);
    }
}
