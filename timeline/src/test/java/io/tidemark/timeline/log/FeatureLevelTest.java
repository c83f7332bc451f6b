package io.tidemark.timeline.log;

import static io.tidemark.timeline.Fixtures.commit;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonTypeName;
import io.tidemark.core.Envelope;
import io.tidemark.core.FeatureLevel;
import io.tidemark.core.Since;
import io.tidemark.core.SystemScheduler;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.Fixtures;
import io.tidemark.timeline.change.Change;
import io.tidemark.timeline.change.Draft;
import io.tidemark.timeline.change.LevelRaised;
import io.tidemark.timeline.change.Verdict;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Plays a next release beside this one. */
class FeatureLevelTest {
    private static final int NEXT = FeatureLevel.NEWEST + 1;

    enum Shape {
        OLD,
        @Since(NEXT)
        NEW
    }

    record Before(String name, Shape shape) {}

    record After(
            String name,
            Shape shape,
            @Since(NEXT) long count,
            @Since(NEXT) @Nullable List<String> tags) {}

    /** Its name is borrowed, so that it can be read back. */
    @Since(NEXT)
    @JsonTypeName("rested")
    record Invented() implements Change {
        @Override
        public Verdict decide(TableState state) {
            return Verdict.RECORD;
        }

        @Override
        public void apply(Draft draft) {}
    }

    private final SystemScheduler scheduler = new SystemScheduler();
    private final ObjectStore store = new MemoryStore();
    private final Timeline older = new Timeline(new TableLog(store, "t1"), scheduler);
    private final Timeline newer = new Timeline(new TableLog(store, "t1", NEXT), scheduler);
    private Sequencer sequencer;

    @BeforeEach
    void leadWithTheNextRelease() {
        older.log().create(Fixtures.HEADER.atLevel(FeatureLevel.NEWEST), 0);
        sequencer = Sequencer.takeOver(newer, scheduler, newer.fresh(), "newer");
    }

    @AfterEach
    void stop() {
        scheduler.close();
    }

    @Test
    void aRecordWhoseNewFieldsAreUnusedHasItsOldBytes() {
        After unused = new After("a", Shape.OLD, 0, null);
        assertThat(Smile.write(unused)).isEqualTo(Smile.write(new Before("a", Shape.OLD)));
        assertThat(Smile.read(Smile.write(unused), After.class)).isEqualTo(unused);
        assertThat(FeatureLevel.neededBy(unused)).isEqualTo(FeatureLevel.FIRST);
    }

    @Test
    void anyUseOfSomethingNewNeedsItsLevel() {
        for (After used : List.of(
                new After("a", Shape.NEW, 0, null),
                new After("a", Shape.OLD, 1, null),
                new After("a", Shape.OLD, 0, List.of()))) {
            assertThat(FeatureLevel.neededBy(Map.of("deep", List.of(used)))).isEqualTo(NEXT);
            assertThat(Smile.read(Smile.write(used), After.class)).isEqualTo(used);
        }
    }

    @Test
    void aNewRecordIsRefusedUntilTheLevelHasRisen() {
        assertThatThrownBy(() -> record(new Invented())).hasMessageContaining("needs feature level " + NEXT);
        assertThat(record(commit("a"))).isEqualTo(older.fresh().state().instant());
        record(new LevelRaised(NEXT));
        assertThat(record(new Invented())).isEqualTo(sequencer.state().instant());
    }

    @Test
    void theLevelNeverFalls() {
        record(new LevelRaised(NEXT));
        record(new LevelRaised(FeatureLevel.NEWEST));
        assertThat(sequencer.state().header().level()).isEqualTo(NEXT);
    }

    @Test
    void anOlderNodeStopsAtTheRiseInALogAndInACheckpoint() {
        record(new LevelRaised(NEXT));
        assertThatThrownBy(older::fresh).hasMessageContaining("Upgrade it");
        newer.log().trimThrough(newer.log().writeCheckpoint(newer.fresh()).slot());
        assertThatThrownBy(older::fresh).hasMessageContaining("Upgrade it");
    }

    @Test
    void aNewerObjectIsNotTakenForDamage() {
        Envelope envelope = new Envelope("TEST", 1);
        byte[] stored = new StoredForm<>(envelope, After.class).encode(new After("a", Shape.OLD, 1, null));
        assertThatThrownBy(() -> new StoredForm<>(envelope, Before.class).decode(stored, "x"))
                .hasMessageContaining("a newer release");
    }

    private long record(Change change) {
        return scheduler.await(sequencer.submit(change, Duration.ZERO)).instant();
    }
}
