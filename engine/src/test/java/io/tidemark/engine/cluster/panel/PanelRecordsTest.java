package io.tidemark.engine.cluster.panel;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.SystemScheduler;
import io.tidemark.store.MemoryStore;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PanelRecordsTest {
    private static final String FOLDER = "catalog/@panel/";
    private static final Panel FIRST =
            Panel.NONE.next(List.of(new Panel.Seat("a", "1", true), new Panel.Seat("b", "1", true)));
    private final MemoryStore store = new MemoryStore();

    @ParameterizedTest
    @CsvSource({"true,true", "true,false", "false,true", "false,false"})
    void aLostRecordThatOneServerReadStillEndsThePanelBeforeIt(
            boolean dissolves, boolean proposerDiesBeforeTheWitness) {
        PanelRecords behind = records();
        behind.propose(FIRST);
        assertThat(behind.latest()).isEqualTo(FIRST);

        Panel second = dissolves ? FIRST.dissolved() : FIRST.next(List.of(new Panel.Seat("c", "1", true)));
        records().propose(second);
        if (proposerDiesBeforeTheWitness) {
            store.delete(List.of(store.list(FOLDER, 2).getLast().location()));
        }
        assertThat(records().latest()).isEqualTo(second);
        store.delete(List.of(store.list(FOLDER, 1).getFirst().location()));

        assertThat(behind.isReplaced(FIRST.generation())).isTrue();
        assertThat(behind.latest().generation()).isGreaterThan(second.generation());
        assertThat(behind.known().unsealed())
                .as("the lost panel's leases are awaited")
                .isNotNull();
    }

    private PanelRecords records() {
        return new PanelRecords(store, new SystemScheduler());
    }
}
