package io.tidemark.timeline.state;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class FollowingTest {
    @Test
    void anotherTableUnderTheSourcesNameMayMeanARename() {
        assertThatThrownBy(() -> new Following(new SourceName("lake", "db.t"), "a").checkSameSource("b"))
                .hasMessageContaining("table alter --source");
    }

    @Test
    void aDeltaTableCannotBeRenamed() {
        assertThatThrownBy(() -> new Following(SourceName.ofDelta("s3://lake/t"), "a").checkSameSource("b"))
                .hasMessageContaining("Drop this table")
                .hasMessageNotContaining("alter");
    }
}
