package io.tidemark.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class JobCostsTest {
    @Test
    void aJobPaysForItsThreadsAndNotForTheJobsInsideIt() {
        try (SystemScheduler scheduler = new SystemScheduler()) {
            JobCosts.of("outer", () -> {
                scheduler.await(scheduler.start(() -> JobCosts.countRequest(100)));
                JobCosts.of("inner", () -> scheduler.await(scheduler.start(() -> JobCosts.countRequest(7))));
                JobCosts.countRequest(20);
                return true;
            });
            scheduler.await(scheduler.start(() -> JobCosts.countRequest(1000)));
        }

        assertThat(JobCosts.totals().get("outer"))
                .returns(2L, JobCosts.Cost::requests)
                .returns(120L, JobCosts.Cost::bytes);
        assertThat(JobCosts.totals().get("inner"))
                .returns(1L, JobCosts.Cost::requests)
                .returns(7L, JobCosts.Cost::bytes);
    }
}
