package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The description names the server's routes and no others. {@link Api} checks bodies against it in every test. */
class OpenApiTest {
    @Test
    void describesExactlyTheRoutesAndTheirParameters(@TempDir Path dir) {
        List<String> described = new ArrayList<>();
        for (Map.Entry<String, JsonNode> path :
                Description.DOCUMENT.get("paths").properties()) {
            path.getValue()
                    .propertyStream()
                    .filter(entry -> entry.getValue().has("operationId"))
                    .forEach(operation ->
                            described.add(operation.getKey().toUpperCase(Locale.ROOT) + " " + path.getKey() + " "
                                    + operation.getValue().path("parameters").findValuesAsText("name")));
        }
        try (TestCluster cluster = new TestCluster(dir)) {
            assertThat(cluster.start("server", Map.of()).routes())
                    .filteredOn(route -> route.path().matches("/v1/.*|/health|/metrics"))
                    .map(route -> route.method() + " " + route.path() + " " + route.query())
                    .containsExactlyInAnyOrderElementsOf(described);
        }
    }
}
