package io.tidemark.engine.follow;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.source.SourceHead;
import io.tidemark.timeline.state.SourceSnapshot;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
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
                (_, method, _) -> switch (method.getName()) {
                    case "log" -> log;
                    case "sequenceOf" -> 0L;
                    default -> Optional.empty();
                });
        assertThat(Lineage.first(head, new SourceSnapshot(1, 0, 100, "append", ""))
                        .sinceMillis())
                .isEqualTo(500);
    }

    /** A read in between would get a snapshot older than any that the source has had since. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRollbackDoesNotReplayAncestorsThatTheLogHasLost(boolean hasSequences) {
        LongFunction<SourceSnapshot> snapshot = id -> new SourceSnapshot(id, id - 1, id * 100_000, "append", "");
        List<SourceHead.Logged> log = List.of(new SourceHead.Logged(4, 400_000), new SourceHead.Logged(3, 500_000));
        SourceHead head = (SourceHead) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {SourceHead.class},
                (_, method, arguments) -> switch (method.getName()) {
                    case "log" -> log;
                    case "current" -> snapshot.apply(3);
                    case "find" ->
                        Optional.of((Long) arguments[0]).filter(id -> id > 0).map(snapshot::apply);
                    case "sequenceOf" -> hasSequences ? ((SourceSnapshot) arguments[0]).id() : 0L;
                    case "identityOf" -> arguments[0].toString();
                    default -> Optional.empty();
                });
        assertThat(new Lineage(head, snapshot.apply(4), 400_000, List.of()).pending())
                .extracting(turn -> turn.snapshot().id())
                .containsExactly(3L);
    }
}
