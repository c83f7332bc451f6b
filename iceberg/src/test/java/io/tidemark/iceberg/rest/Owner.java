package io.tidemark.iceberg.rest;

import io.tidemark.store.ImportPolicy;
import io.tidemark.timeline.state.TableState;
import java.util.List;

/** May do everything. */
public record Owner(ImportPolicy files) implements Visitor {
    @Override
    public boolean sees(String table) {
        return true;
    }

    @Override
    public void requireMayCreate(String table) {}

    @Override
    public boolean readsOurStore() {
        return true;
    }

    @Override
    public void noteRead(String table) {}

    @Override
    public void notePlan(TableState table, List<String> indexes) {}
}
