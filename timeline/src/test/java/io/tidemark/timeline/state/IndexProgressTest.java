package io.tidemark.timeline.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class IndexProgressTest {
    @Test
    void progressDoesNotFallWhenABackfillEndsThatSortedMoreThanItsPlanCounted() {
        Index planned = Index.planned(new IndexPlan("i", null, "request", 0, 10, 1774, 0), 0);
        Segment all = Segment.unsorted(0, 10);
        Index merging = planned.with(planned.backfill().with(all, 1882, 1800));
        Index finished = merging.with(merging.backfill().without(all));

        assertThat(merging.rowsDone()).isEqualTo(finished.rowsDone()).isEqualTo(1774);
        assertThat(merging.rowsMerged()).isEqualTo(finished.rowsMerged()).isEqualTo(1774);
    }
}
