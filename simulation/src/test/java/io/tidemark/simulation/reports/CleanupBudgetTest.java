package io.tidemark.simulation.reports;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.command.Clean;
import io.tidemark.format.part.TablePaths;
import io.tidemark.simulation.cluster.Cluster;
import io.tidemark.simulation.cluster.FurtherStores;
import io.tidemark.simulation.world.Call;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CleanupBudgetTest {
    private static final int FURTHER_STORES = 24;
    private static final Duration ROUND_TRIP = Duration.ofMillis(100);

    @Test
    void aRoundListsEachStoreAtMostTwiceAndAllSideBySide() {
        Cluster cluster = Story.ofQuickNodes(1, Story.schema(List.of(), "n int"));
        FurtherStores stores = cluster.addStores(FURTHER_STORES, 0);
        Story.tell(cluster, 1, story -> {
            IntStream.range(0, 3).forEach(row -> story.write(new Object[][] {Story.row(row)}));
            story.client.process().sleep(Duration.ofMinutes(3));
            stores.addresses().forEach(store -> stores.slowDown(store, ROUND_TRIP));
            List<Long> listedNanos = new ArrayList<>();
            story.hold(call -> call.verb() == Call.Verb.LIST
                    && call.subject().startsWith(TablePaths.ALL)
                    && !listedNanos.add(story.client.process().nanoTime()));

            story.client.execute(new Clean(null, false));

            assertThat(listedNanos).hasSizeBetween(1 + FURTHER_STORES, 2 * (1 + FURTHER_STORES));
            long roundTrips = (listedNanos.getLast() - listedNanos.getFirst()) / ROUND_TRIP.toNanos();
            assertThat(roundTrips).isLessThan(FURTHER_STORES / 2);
        });
    }
}
