package io.tidemark.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class ReadBudgetTest {
    private static final long MIB = 1 << 20;

    private final ReadBudget budget = new ReadBudget(1024 * MIB);

    @Test
    void eagerReadsLeaveRoomForFrugalAndSmallOnes() {
        try (ReadRoom first = budget.eager();
                ReadRoom second = budget.eager();
                ReadRoom frugal = budget.frugal()) {
            first.take(256 * MIB);

            assertThatThrownBy(() -> second.take(5 * MIB)).isInstanceOf(NoRoomException.class);
            second.take(3 * MIB);
            frugal.take(100 * MIB);
            assertThatThrownBy(() -> frugal.take(100 * MIB)).isInstanceOf(NoRoomException.class);
        }
        assertThat(budget.drawnBytes()).isZero();
    }

    @Test
    void closingGivesBackThePartsOnceAndEndsThem() {
        ReadRoom answer = budget.eager();
        ReadRoom batch = answer.part(10 * MIB);
        ReadRoom pages = batch.part();
        pages.take(50 * MIB);
        batch.take(10 * MIB);
        assertThatThrownBy(() -> batch.take(1)).isInstanceOf(NoRoomException.class);

        answer.close();
        pages.close();

        assertThat(budget.drawnBytes()).isZero();
        assertThatThrownBy(() -> batch.part().take(MIB)).hasMessageContaining("ended");
    }
}
