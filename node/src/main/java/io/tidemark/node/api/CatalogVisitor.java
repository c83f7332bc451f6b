package io.tidemark.node.api;

import io.tidemark.iceberg.rest.IcebergCatalog;
import io.tidemark.iceberg.rest.Visitor;
import io.tidemark.node.access.Access;
import io.tidemark.node.http.AuthorizedRequest;
import io.tidemark.node.metrics.IndexUse;
import io.tidemark.store.ImportPolicy;
import io.tidemark.timeline.state.TableState;
import java.util.List;

/** A request's caller, as the Iceberg catalog needs to know it. */
record CatalogVisitor(AuthorizedRequest visit, ImportPolicy files, IndexUse use) implements Visitor {
    @Override
    public boolean sees(String table) {
        return visit.caller().sees(table);
    }

    @Override
    public void requireMayCreate(String table) {
        visit.caller().requireMayCreate(table);
    }

    @Override
    public boolean readsOurStore() {
        return visit.caller().access().includes(Access.WRITE);
    }

    @Override
    public void noteRead(String table) {
        visit.noteRead(table, IcebergCatalog.MOUNT);
    }

    @Override
    public void notePlan(TableState table, List<String> indexes) {
        use.notePlan(table, indexes);
    }
}
