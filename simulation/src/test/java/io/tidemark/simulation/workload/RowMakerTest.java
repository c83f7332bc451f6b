package io.tidemark.simulation.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.format.key.KeyEncoder;
import io.tidemark.format.key.KeyHash;
import java.util.List;
import org.junit.jupiter.api.Test;

class RowMakerTest {
    @Test
    void bothKindsOfKeyHaveTwoThatShareAHash() {
        List<String> ids = RowMaker.COLLIDING_IDS;

        assertThat(ids).doesNotHaveDuplicates();
        assertThat(hash(Shape.KEY, ids.get(0))).isEqualTo(hash(Shape.KEY, ids.get(1)));
        assertThat(hash(Shape.COMPOSITE_KEY, ids.get(2), 0)).isEqualTo(hash(Shape.COMPOSITE_KEY, ids.get(3), 0));
    }

    private static long hash(Shape shape, Object... key) {
        return KeyHash.of(new KeyEncoder(shape.schema().keyColumns()).encode(key));
    }
}
