package io.tidemark.engine.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.NodeContext;
import io.tidemark.engine.plan.FileCopies;
import io.tidemark.engine.plan.Filter;
import io.tidemark.engine.plan.Plan;
import io.tidemark.engine.plan.PlanObjects;
import io.tidemark.engine.plan.Planner;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.health.Standing;
import io.tidemark.store.health.StoreHealth;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.timeline.state.DataFile;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class PlannerTest {
    private final HandDrivenTable table = new HandDrivenTable();
    private final long before = write();

    /** Files 0 and 1, and then file 2, which moves row b of file 0 to another postcode. */
    private long write() {
        table.upsert(row("a", "N1"), row("b", "N2"));
        long instant = table.upsert(row("c", "S1"), row("d", "N2"));
        table.upsert(row("b", "S1"));
        return instant;
    }

    @AfterEach
    void stop() {
        table.close();
    }

    @Test
    void aPlanGivesTheLiveMatchesOfItsInstant() {
        Plan now = plan(is("postcode", "N2"));
        assertThat(now.candidates()).containsExactly(0L, 1L);
        assertThat(now.files()).map(DataFile::id).containsExactly(1L);
        assertThat(now.positions()).contains(new TreeMap<>(Map.of(1L, RoaringBitmap.bitmapOf(1))));
        assertThat(new Planner(table.reader, table.fresh(), before)
                        .plan(is("postcode", "N2"), _ -> {})
                        .positions()
                        .orElseThrow())
                .isEqualTo(Map.of(0L, RoaringBitmap.bitmapOf(1), 1L, RoaringBitmap.bitmapOf(1)));
    }

    @Test
    void theCopyOfAFileAvoidsAStoreThatIsAway() {
        NodeContext node = table.reader.context();
        DataFile file = plan(Filter.EVERY_ROW).files().getFirst();
        String first = new FileCopies(node, table, table.fresh())
                .of(file, new RoaringBitmap())
                .location();
        ObjectStore partly = new ForwardingStore(node.store()) {
            @Override
            public StoreHealth health() {
                return new StoreHealth() {
                    @Override
                    public Standing standingOf(String location) {
                        return location.equals(first) ? Standing.AWAY : Standing.IN_USE;
                    }
                };
            }
        };
        NodeContext cutOff = new NodeContext(
                node.scheduler(), partly, node.cache(), node.transport(), node.metrics(), node.settings());

        String second = new FileCopies(cutOff, table, table.fresh())
                .of(file, new RoaringBitmap())
                .location();

        assertThat(second).isNotEqualTo(first).contains("/copy-");
        assertThat(PlanObjects.outdated(table.fresh(), second)).isFalse();
    }

    @Test
    void alternativesAddUpAndTermsNarrowEachOther() {
        Filter either = new Filter.AnyOf(List.of(is("id", "a"), is("postcode", "S1")));
        assertThat(plan(either).positions().orElseThrow())
                .isEqualTo(Map.of(
                        0L, RoaringBitmap.bitmapOf(0), 1L, RoaringBitmap.bitmapOf(0), 2L, RoaringBitmap.bitmapOf(0)));
        assertThat(plan(new Filter.AllOf(List.of(either, is("postcode", "N1")))).files())
                .map(DataFile::id)
                .containsExactly(0L);
        assertThat(plan(either).among(id -> id != 1).positions().orElseThrow()).containsOnlyKeys(0L, 2L);
        assertThat(plan(Filter.NO_ROW).files()).isEmpty();
    }

    @Test
    void anAlternativeThatNothingAnswersLeavesEveryFile() {
        Plan plan = plan(new Filter.AnyOf(List.of(is("id", "a"), Filter.EVERY_ROW)));
        assertThat(plan.narrows()).isFalse();
        assertThat(plan.files()).hasSize(3);
        assertThat(plan.positions()).isEmpty();
        assertThat(plan.among(id -> id > 0).files()).map(DataFile::id).containsExactly(1L, 2L);
    }

    private Plan plan(Filter filter) {
        return new Planner(table.reader, table.fresh(), table.fresh().instant()).plan(filter, _ -> {});
    }

    private Filter is(String column, Object value) {
        return Filter.Comparison.oneOf(IndexTerms.of(List.of(table.schema.column(column))), List.of(value));
    }

    private static Object[] row(String id, String postcode) {
        return new Object[] {id, postcode, 0L};
    }
}
