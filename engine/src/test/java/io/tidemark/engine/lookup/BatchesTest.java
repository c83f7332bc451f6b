package io.tidemark.engine.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.liveness.Address;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchesTest {
    @Test
    void noTwoBatchesShareAFileThatHasFewOfTheirRows() {
        assertThat(ends(100_000, 7)).hasSizeGreaterThan(10).allMatch(end -> end % 7 == 0 || end == 100_000);
    }

    @Test
    void aFileWithMoreRowsThanABatchIsStillDivided() {
        assertThat(ends(20_000, 20_000)).containsExactly(2048, 10_240, 18_432, 20_000);
    }

    private static List<Integer> ends(int candidates, int rowsPerFile) {
        Batches batches = Batches.withNoFetch(Long.MAX_VALUE);
        List<Integer> ends = new ArrayList<>();
        for (int end = 0; end < candidates; ends.add(end)) {
            end = batches.endOfNext(end, candidates, i -> Address.of(i / rowsPerFile, i % rowsPerFile));
        }
        return ends;
    }
}
