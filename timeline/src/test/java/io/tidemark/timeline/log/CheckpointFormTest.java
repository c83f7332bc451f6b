package io.tidemark.timeline.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.SystemScheduler;
import io.tidemark.timeline.Fixtures;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.change.StateMachine;
import io.tidemark.timeline.change.TableCreated;
import io.tidemark.timeline.state.TableState;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckpointFormTest {
    @AutoClose
    private final SystemScheduler scheduler = new SystemScheduler();

    /** The history is the longest list, with 12 events. */
    @ParameterizedTest
    @CsvSource({"1, 2", "5, 2", "10, 2", "11, 2", "12, 3", "1000, 3"})
    void anySizeOfSliceKeepsTheWholeState(int sliceEntries, byte version) {
        byte[] bytes = new CheckpointForm(sliceEntries).encode(head());

        assertThat(bytes[4]).isEqualTo(version);
        assertThat(Smile.write(CheckpointForm.decode(bytes, "c", scheduler))).isEqualTo(Smile.write(head()));
    }

    @Test
    void everyFlippedBitAndCutIsNamed() {
        byte[] bytes = new CheckpointForm(5).encode(head());
        for (int i = 0; i < bytes.length; i++) {
            byte[] flipped = bytes.clone();
            flipped[i] ^= (byte) (1 << (i % 8));
            for (byte[] damaged : List.of(flipped, Arrays.copyOf(bytes, i))) {
                assertThatThrownBy(() -> CheckpointForm.decode(damaged, "the/checkpoint", scheduler))
                        .isInstanceOf(DamagedObjectException.class)
                        .hasMessageContaining("the/checkpoint");
            }
        }
    }

    private static Head head() {
        TableState state = StateMachine.apply(TableState.UNBORN, new TableCreated(Fixtures.HEADER), 0);
        for (int i = 0; i < 10; i++) {
            state = StateMachine.apply(state, Fixtures.commit("commit-" + i), i);
        }
        return new Head(
                7, "token", StateMachine.apply(state, new IndexPlanned("plan", "by_id", List.of("id"), null, 5), 10));
    }
}
