package io.tidemark.core;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class SystemSchedulerTest {
    @Test
    void workAfterTheCloseIsUnavailableAndNotABug() {
        SystemScheduler scheduler = new SystemScheduler();
        scheduler.close();
        assertThatThrownBy(() -> scheduler.fork(() -> 1)).hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);
    }
}
