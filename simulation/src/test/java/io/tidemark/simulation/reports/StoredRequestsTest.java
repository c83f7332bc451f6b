package io.tidemark.simulation.reports;

import static io.tidemark.simulation.reports.Story.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.engine.Settings;
import io.tidemark.engine.command.Clean;
import io.tidemark.simulation.model.Cargo;
import io.tidemark.simulation.model.Write;
import io.tidemark.simulation.world.Hold;
import io.tidemark.timeline.state.Retention;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A run has the receipts of two commits here. */
class StoredRequestsTest {
    private static final Settings SETTINGS = Settings.DEFAULT.with(
            Map.of("receipts_per_run", "4", "upkeep_millis", "86400000", "clean_millis", "86400000"));

    @Test
    void aRepeatGetsItsFirstInstantAndItsPartCommitsOnce() {
        tell(story -> {
            Cargo part = story.upload(story.spec(), row(0, "first"));
            Write request = story.request(part);
            long instant = story.client.commit(request);
            storeThrough(story, instant);

            assertThat(story.client.commit(request)).isEqualTo(instant);
            assertThatThrownBy(() -> story.commit(part)).hasMessageContaining("at instant " + instant);
        });
    }

    @Test
    void aCopyThatWasLoadingWhileItsReceiptMovedDoesNotCommitAgain() {
        tell(story -> {
            Write request = story.request(story.upload(story.spec(), row(0, "first")));
            Hold loading = story.hold(
                    call -> call.from().startsWith("server") && call.subject().endsWith(".part"));
            var slow = story.meanwhile(other -> other.commit(request));
            story.reach(loading);
            long instant = story.client.commit(request);
            storeThrough(story, instant);
            loading.release();

            assertThat(story.outcomeOf(slow)).isEqualTo(instant);
        });
    }

    @Test
    void anExpiredUploadIsDeletedThoughItsReceiptHasMoved() {
        tell(story -> {
            long instant = story.write(row(0, "first"));
            String file = story.fileOf(instant);
            storeThrough(story, instant);
            story.delete(0);
            story.compact();
            story.client.execute(new Clean(0L, false));

            assertThat(story.state().ledger().voidBefore()).isZero();
            assertThat(story.cluster.stores(file)).isFalse();
        });
    }

    private static void storeThrough(Story story, long instant) {
        IntStream.rangeClosed(1, 3).forEach(id -> story.write(row(id, "later")));
        story.client.execute(new Clean(null, false));
        assertThat(story.state().ledger().heldFrom()).isGreaterThan(instant);
    }

    private static void tell(Consumer<Story> script) {
        Story.tell(1, Story.TAGGED, Retention.DEFAULT, SETTINGS, script);
    }
}
