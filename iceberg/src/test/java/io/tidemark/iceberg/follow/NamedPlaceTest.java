package io.tidemark.iceberg.follow;

import static io.tidemark.iceberg.follow.NamedPlace.mayGetOwnCredentials;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NamedPlaceTest {
    private static final List<String> NAMED = List.of(
            "https://lake.invalid:9000",
            "http://lake.invalid:9000",
            "https://lake.invalid.other.invalid",
            "https://lake.invalid@other.invalid",
            "https://store.invalid/",
            "https://store.invalid:9000");

    @Test
    void theNodesOwnCredentialsGoOnlyWhereTheCatalogsFileSays() {
        assertThat(allowedBy(Map.of("uri", "https://lake.invalid/api"))).containsExactly("https://lake.invalid:9000");
        assertThat(allowedBy(Map.of("uri", "https://lake.invalid/api", "s3.endpoint", "https://store.invalid")))
                .containsExactly("https://store.invalid/");
    }

    private static List<String> allowedBy(Map<String, String> file) {
        return NAMED.stream()
                .filter(endpoint -> mayGetOwnCredentials(endpoint, file))
                .toList();
    }
}
