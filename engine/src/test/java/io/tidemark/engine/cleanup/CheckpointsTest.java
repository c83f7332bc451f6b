package io.tidemark.engine.cleanup;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.Settings;
import io.tidemark.timeline.log.TableLog.Checkpoint;
import org.junit.jupiter.api.Test;

class CheckpointsTest {
    @Test
    void theIntervalGrowsOnlyWithALargeCheckpoint() {
        assertThat(Checkpoints.slotOfNext(new Checkpoint(1000, 1 << 10), Settings.DEFAULT))
                .isEqualTo(1500);
        assertThat(Checkpoints.slotOfNext(new Checkpoint(1000, 16 << 20), Settings.DEFAULT))
                .isEqualTo(3000);
    }
}
