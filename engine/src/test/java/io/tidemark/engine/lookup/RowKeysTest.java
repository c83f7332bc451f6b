package io.tidemark.engine.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Type;
import io.tidemark.timeline.change.FollowingBegun;
import io.tidemark.timeline.change.SchemaFollowed;
import io.tidemark.timeline.change.StateMachine;
import io.tidemark.timeline.state.DeleteLog;
import io.tidemark.timeline.state.SourceName;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.pcollections.TreePMap;

class RowKeysTest {
    @ParameterizedTest
    @CsvSource({
        "STRING, STRING, true",
        "LONG, INT, true",
        "STRING, LONG, false",
        "FLOAT, DOUBLE, false",
        "DATE, TIMESTAMP, false"
    })
    void aKeyIsReadBesideOtherColumnsOnlyWhileTheSourceHasItsType(
            Type.Primitive then, Type.Primitive now, boolean offered) {
        List<Column> key = List.of(new Column(1, "id", then, false));
        Column status = new Column(2, "status", Type.Primitive.STRING, false);
        TableState state =
                StateMachine.apply(TableState.UNBORN, new FollowingBegun(new SourceName("lake", "db.t"), "uuid"), 0);
        state = StateMachine.apply(
                state, new SchemaFollowed(new Schema(List.of(new Column(1, "id", now, false), status), List.of())), 0);
        state = state.with(state.tail().with(new DeleteLog(0, 0, 0, TreePMap.empty(), TreePMap.empty(), key)));

        assertThat(RowKeys.canBeOffered(state, key, List.of(status))).isEqualTo(offered);
    }
}
