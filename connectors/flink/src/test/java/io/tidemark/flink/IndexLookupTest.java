package io.tidemark.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.tidemark.client.TidemarkClient;
import io.tidemark.format.schema.RawText;
import io.tidemark.format.schema.Types;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.types.logical.RowType;
import org.junit.jupiter.api.Test;

class IndexLookupTest {
    private static final Object LATIN = RawText.orString(new byte[] {'M', -4}, 0, 2);
    private static final String REPLACED = "M\uFFFD";
    private static final String TABLE = """
            {"name": "t", "key": [], "columns": [],
             "indexes": [{"name": "i", "layout": "sorted", "columns": ["id"], "state": "ready"}]}""";
    private static final String ROWS = """
            {"instant": 7, "columns": [{"name": "id", "type": "long"}, {"name": "name", "type": "string"}],\
             "rows": [{"id": 1, "name": "%s"}]}""";

    @Test
    void aServerThatMayHaveReplacedBytesIsRefused() throws IOException {
        assertThatThrownBy(() -> find(REPLACED, REPLACED, false)).hasMessageContaining("older than 0.5.0");
        assertThat(find(REPLACED, REPLACED, true)).hasSize(1);
        assertThat(find(LATIN, REPLACED, true)).isEmpty();
    }

    private static Collection<RowData> find(Object name, String served, boolean exact) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            String reply = exchange.getRequestURI().getPath().endsWith("/lookup") ? ROWS.formatted(served) : TABLE;
            exchange.getRequestBody().readAllBytes();
            exchange.getResponseHeaders().add("Content-Type", "application/json");
            exchange.getResponseHeaders().add("Tidemark-Instant", "7");
            if (exact) {
                exchange.getResponseHeaders().add("Tidemark-Exact-Text", "true");
            }
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(reply.getBytes(StandardCharsets.UTF_8));
            exchange.close();
        });
        server.start();
        TableOptions options =
                new TableOptions("http://127.0.0.1:" + server.getAddress().getPort(), "t", null, null, Duration.ZERO);
        RowType row = (RowType)
                FlinkValues.typeOf(Types.parse("struct<id:long,name:string>")).getLogicalType();
        try (TidemarkClient client = options.client().build()) {
            List<Object> key = List.of("1", name);
            return new IndexLookup(client, new Join(options, row, List.of("id", "name"), Set.of()))
                    .find(Set.of(key))
                    .getOrDefault(key, List.of());
        } finally {
            server.stop(0);
        }
    }
}
