package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.minio.MinioServer;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.log.WakeSchedule;
import io.tidemark.timeline.state.SourceName;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every later release must watch a resting table whose entry in the agenda has its source's version. */
@Tag("slow")
class StoredRestingSourceTest {
    private static final Path SAVED = Path.of("src/test/resources/format-17.zip");
    private static final String AGENDA = "catalog/@agenda/";

    @Test
    void itsTableWakesWhenTheSourceChangesAndAnswers(@TempDir Path folder, @TempDir Path forMaker) throws IOException {
        assumeTrue(MinioServer.isRequiredOrInstalled());
        if (Boolean.getBoolean("tidemark.regenerate")) {
            try (StoredCluster made = new StoredCluster(forMaker)) {
                new StoredClusterMaker(made).makeARestingSource();
                made.save(SAVED);
            }
        }
        try (StoredCluster cluster = new StoredCluster(folder)) {
            cluster.load(SAVED);
            putOffTheVisit(cluster.bucket("main"));
            WakeSchedule agenda = new WakeSchedule(cluster.bucket("main"));
            assertThat(agenda.current()).map(agenda::sourceOf).singleElement().satisfies(source -> {
                assertThat(source.name()).isEqualTo(new SourceName("lake", "db.parcels"));
                assertThat(source.version()).contains("v1.metadata.json");
            });
            assertThat(cluster.stateOf("iceberg").leader().asleep()).isTrue();
            ObjectStore lake = cluster.bucket("lake");
            lake.put(StoredClusterMaker.SECOND_VERSION, lake.get(StoredClusterMaker.PUT_ASIDE));

            Shell shell = cluster.shell(cluster.startNode("--set upkeep_millis=3600000"));

            // A request would wake it too, so this asks only the store.
            Site.eventually().until(() -> cluster.stateOf("iceberg").snapshots().size() == 2);
            assertThat(shell.rows("scan iceberg")).containsExactlyInAnyOrder("1,P1", "2,P2");
            assertThat(shell.rows("lookup iceberg postcode P1")).containsExactly("1,P1");
            assertThat(shell.rows("lookup iceberg postcode P2")).containsExactly("2,P2");
            assertThat(cluster.log()).doesNotContainIgnoringCase("damaged").doesNotContain(" ERROR ");
        }
    }

    /** The stored time of the table's next upkeep has passed, and would wake it whatever its source does. */
    private static void putOffTheVisit(ObjectStore main) {
        long later = System.currentTimeMillis() + Duration.ofHours(1).toMillis();
        // This also deletes the entries of lower ranks, so only one is left.
        WakeSchedule.Entry entry = new WakeSchedule(main).current().getFirst();
        String stored = main.list(AGENDA, 1).getFirst().location();
        main.put(stored.replace(AGENDA + entry.dueMillis(), AGENDA + later), main.get(stored));
        main.delete(List.of(stored));
    }
}
