package io.tidemark.flink;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Types;
import java.util.List;
import java.util.Map;
import org.apache.flink.table.data.MapData;
import org.apache.flink.table.data.binary.BinaryMapData;
import org.junit.jupiter.api.Test;

class FlinkValuesTest {
    @Test
    void aMapAtAnyDepthIsInTheFormThatFlinkCopiesWithNoSharedBuffer() {
        Column column = new Column(1, "legs", Types.parseServed("list<map<string,long>>"), false);
        MapData map = FlinkValues.rowOf(List.of(column), new Object[] {List.of(Map.of("grams", 7L))})
                .getArray(0)
                .getMap(0);
        assertThat(map).isInstanceOf(BinaryMapData.class);
        assertThat(map.keyArray().getString(0)).hasToString("grams");
        assertThat(map.valueArray().getLong(0)).isEqualTo(7);
    }
}
