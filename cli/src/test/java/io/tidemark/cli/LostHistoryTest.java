package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A plan copies a row, and then the log is cut back to before that plan's instant. */
@Tag("slow")
class LostHistoryTest {
    private static final int LOST_COMMITS = 40;
    private static final String PLAN =
            "{\"filter\": {\"type\": \"eq\", \"term\": \"id\", \"value\": 7}, \"select\": [\"id\"]}";

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPurgeErasesThatCopyWhetherOrNotItsInstantHasComeAgain(boolean comesAgain) throws Exception {
        Path store = folder.resolve("store");
        List<Path> kept;
        try (Site site = Site.idle(folder)) {
            site.put("t/owned.parquet", 1, 50_000);
            site.shell.ok("import t lake/t --key id");
            site.shell.ok("index create t id --name hashed --layout hash");
            kept = Site.objects(store.resolve("log"), "");
            for (int id = 1; id <= LOST_COMMITS; id++) {
                site.write("t", -id);
            }
            plan(site);
        }
        assertThat(copiesIn(store)).isNotEmpty();
        for (Path object : Site.objects(store, "")) {
            if (object.startsWith(store.resolve("log")) && !kept.contains(object)) {
                Files.delete(object);
            }
        }
        Site.setWitnessesBack(store);

        try (Site site = new Site(folder, store, "--set=upkeep_millis=3600000", "--set=clean_millis=86400000")) {
            site.shell.ok("delete t --key 7");
            site.shell.ok("compact t --purge");
            // Each takes two instants, and unlike a commit leaves the horizon behind.
            for (int round = 0; comesAgain && round < LOST_COMMITS / 2; round++) {
                site.shell.ok("index verify t hashed");
            }
            String unerased = site.shell.ok("unerased t").out();
            assertThat(copiesIn(store))
                    .allMatch(copy -> unerased.contains(copy.getFileName().toString()));
            site.shell.ok("clean t --purge --retain 0s");

            assertThat(copiesIn(store)).isEmpty();
        }
    }

    private static List<Path> copiesIn(Path store) {
        return Site.objects(store, ".parquet").stream()
                .filter(object -> object.getParent().endsWith("plans"))
                .toList();
    }

    private static void plan(Site site) throws IOException, InterruptedException {
        try (HttpClient http = HttpClient.newHttpClient()) {
            HttpResponse<String> reply = http.send(
                    HttpRequest.newBuilder(URI.create(site.url() + "/iceberg/v1/namespaces/default/tables/t/plan"))
                            .header("X-Client-Version", "Apache Iceberg 1.12.0")
                            .POST(HttpRequest.BodyPublishers.ofString(PLAN))
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
            assertThat(reply.statusCode()).as(reply.body()).isEqualTo(200);
        }
    }
}
