package io.tidemark.flink;

import io.tidemark.client.Read;
import io.tidemark.client.TidemarkClient;
import java.io.Serializable;
import java.net.URI;
import java.time.Duration;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A table's {@code WITH} clause. */
record TableOptions(
        String servers,
        String table,
        @Nullable String token,
        @Nullable String index,
        Duration maxLag) implements Serializable {
    TidemarkClient.Builder client() {
        return TidemarkClient.builder(Stream.of(servers.split(","))
                        .map(String::strip)
                        .map(URI::create)
                        .toList())
                .token(token);
    }

    Read read() {
        return maxLag.isZero() ? Read.latest() : Read.latest().maxLag(maxLag);
    }

    /** Without the token. */
    @Override
    public String toString() {
        return "Tidemark's table '" + table + "'";
    }
}
