package io.tidemark.engine.follow;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.source.SourceHead;
import io.tidemark.timeline.state.SourceSnapshot;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LineageTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 7})
    void aResumedTakeInDatesAStagedSnapshotByItsPublishing(long firstLogged) {
        List<SourceHead.Logged> log = List.of(new SourceHead.Logged(firstLogged, 500), new SourceHead.Logged(2, 900));
        SourceHead head = (SourceHead) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {SourceHead.class},
                (_, method, _) -> method.getName().equals("log") ? log : Optional.empty());
        assertThat(Lineage.first(head, new SourceSnapshot(1, 0, 100, "append", ""))
                        .sinceMillis())
                .isEqualTo(500);
    }
}
