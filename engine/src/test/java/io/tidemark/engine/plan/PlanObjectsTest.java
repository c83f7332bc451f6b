package io.tidemark.engine.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import org.junit.jupiter.api.Test;

class PlanObjectsTest {

    @Test
    void theBoundsOfALostFileAreNotThoseOfAnotherWithItsIdAndPath() {
        assertThat(boundsOfFooter(1)).isEqualTo(boundsOfFooter(1)).isNotEqualTo(boundsOfFooter(2));
    }

    private static String boundsOfFooter(int checksum) {
        ParquetSource source =
                new ParquetSource("file:///lake/a.parquet", 100, "etag", 50, checksum, 1, Binding.BY_FIELD_ID);
        return PlanObjects.bounds(
                TableState.UNBORN, List.of(new DataFile(0, source, 2, 0, DataFile.NOT_REMOVED, 0, null)));
    }
}
