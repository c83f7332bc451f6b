package io.tidemark.engine.settling;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.Settings;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.part.KeysRef;
import io.tidemark.format.part.Part;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.store.Slice;
import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.change.Committed;
import io.tidemark.timeline.change.DeletesLogged;
import io.tidemark.timeline.change.PinTaken;
import io.tidemark.timeline.change.StateMachine;
import io.tidemark.timeline.change.TableCreated;
import io.tidemark.timeline.state.Ledger;
import io.tidemark.timeline.state.Pin;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableHeader;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SettlingTest {
    private static final Settings SETTINGS = Settings.DEFAULT.with(Map.of("tail_heap_keys", "20"));

    private TableState state = TableState.UNBORN;

    @Test
    void keysThatAreKeptOnlyForAnUnreadableFileAreNoBacklog() {
        Schema schema = Schemas.create(List.of(new ColumnDefinition("id", "long", true)), List.of("id"));
        apply(new TableCreated(new TableHeader("t1", "t", schema, Retention.DEFAULT, false)));
        upsertTenKeys();
        upsertTenKeys();
        long pin = apply(new PinTaken(Pin.Kind.LOG));
        apply(new DeletesLogged(pin, pin, List.of(0L), List.of()));

        assertThat(state.tail().keyCount()).isEqualTo(20);
        assertThat(Settling.isBehind(state, SETTINGS)).isFalse();
        upsertTenKeys();
        assertThat(Settling.isBehind(state, SETTINGS)).isTrue();
    }

    private void upsertTenKeys() {
        String name = "f" + state.instant();
        ParquetSource file = new ParquetSource(name, 2, null, 1, 0, 10, Binding.BY_FIELD_ID);
        Part part = new Part(file, new KeysRef(new Slice(name, 0, 1), 10), Map.of());
        apply(new Committed(new Ledger.Claim(name, List.of(), List.of()), List.of(part), false));
    }

    private long apply(Change change) {
        state = StateMachine.apply(state, change, 0);
        return state.instant();
    }
}
