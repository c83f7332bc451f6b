package io.tidemark.bench.rig;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tidemark.client.TidemarkClient;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.store.StoreConfig;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Asks single nodes about themselves, with no failover. */
final class NodeStats implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private final Map<URI, TidemarkClient> clients = new ConcurrentHashMap<>();

    static TidemarkClient.Builder clientOf(List<URI> urls) {
        return TidemarkClient.builder(urls).token(token());
    }

    static @Nullable String token() {
        return System.getenv("TIDEMARK_TOKEN");
    }

    /** Empty for a node that is down. */
    Optional<JsonNode> of(URI node) {
        try {
            return Optional.of(client(node).get("/v1/stats"));
        } catch (TidemarkException e) {
            if (e.code() != ErrorCode.UNAVAILABLE) {
                throw e;
            }
            return Optional.empty();
        }
    }

    StoreConfig storeOf(URI server) {
        return new ObjectMapper().convertValue(client(server).get("/v1/store"), StoreConfig.class);
    }

    @Override
    public void close() {
        clients.values().forEach(TidemarkClient::close);
    }

    private TidemarkClient client(URI node) {
        return clients.computeIfAbsent(
                node, url -> clientOf(List.of(url)).patience(PATIENCE).build());
    }
}
