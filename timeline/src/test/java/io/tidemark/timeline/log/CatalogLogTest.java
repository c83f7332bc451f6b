package io.tidemark.timeline.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.SystemScheduler;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.catalog.Catalog;
import io.tidemark.timeline.catalog.CatalogLog;
import io.tidemark.timeline.catalog.NameChange;
import io.tidemark.timeline.catalog.NameState;
import io.tidemark.timeline.catalog.marked.NameEntries;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatalogLogTest {
    private static final String A = "a".repeat(32);
    private static final String B = "b".repeat(32);

    private final ObjectStore store = new MemoryStore();

    @AutoClose
    private final SystemScheduler scheduler = new SystemScheduler();

    @Test
    void ofManyServersOneGetsEachName() {
        List<Catalog> servers = Stream.generate(this::atLevelSix).limit(4).toList();
        List<Boolean> won = scheduler.map(IntStream.range(0, 1200).boxed().toList(), 32, i -> {
            String id = "%032x".formatted(i);
            return servers.get(i % 4)
                    .record(new NameChange.Claimed("t" + i / 4, 0, id))
                    .isOf(id);
        });
        assertThat(won.stream().filter(one -> one)).hasSize(300);
        assertThat(atLevelSix().live()).hasSize(300).allMatch(named -> won.get(Integer.parseInt(named.tableId(), 16)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"catalog/", "witness/"})
    void eitherFolderMayBeLost(String folder) {
        atLevelSix().record(new NameChange.Claimed("t", 0, A));
        lose(folder);
        assertThat(atLevelSix().record(new NameChange.Claimed("t", 0, B)).tableId())
                .isEqualTo(A);
    }

    @Test
    void aSlotThatIsLostWithItsTwinStopsEveryName() {
        atLevelSix().record(new NameChange.Claimed("t", 0, A));
        atLevelSix().record(new NameChange.Claimed("other", 0, B));
        store.delete(List.of(CatalogLog.SLOTS + CatalogLog.nameOf(3), CatalogLog.TWINS + CatalogLog.nameOf(3)));
        assertThatThrownBy(() -> atLevelSix().stateOf("other")).isInstanceOf(DamagedObjectException.class);
    }

    @Test
    void whatTheMarkersSayIsAdopted() {
        Catalog old = Catalog.asStored(store, scheduler);
        old.record(new NameChange.Claimed("t", 0, A));
        old.record(new NameChange.DropMissed("t"));
        old.record(new NameChange.RowsKept("t", A, 7));
        old.record(new NameChange.BareRequestSeen("t", "digest", A + ".0"));
        NameState before = old.record(new NameChange.IndexDropMeant("t", A, "i/none"));
        assertThat(store.list(CatalogLog.SLOTS, 1)).isEmpty();

        assertThat(atLevelSix().stateOf("t")).isEqualTo(before);
        old.record(new NameChange.DropMissed("late"));
        assertThat(atLevelSix().stateOf("late").missed()).isTrue();
    }

    /** The log alone would give the name to a second table. */
    @Test
    void aCutOffServerOfTheLastReleaseKeepsTheNameThatItHasClaimed() {
        Catalog catalog = atLevelSix();
        catalog.live();
        assertThat(new NameEntries(store).claim(new NameEntries.Entry("t", 0, A)))
                .isTrue();
        assertThat(catalog.record(new NameChange.Claimed("t", 0, B)).tableId()).isEqualTo(A);
    }

    /** Open: the rows of a table that such a server drops with no purge are deleted at once. */
    @Test
    void butItsOtherNotesAreLost() {
        Catalog catalog = atLevelSix();
        catalog.record(new NameChange.Claimed("t", 0, A));
        store.put("catalog/@kept/t/" + A + "-7", new byte[0]);
        assertThat(catalog.stateOf("t").kept()).isEmpty();
    }

    private Catalog atLevelSix() {
        return Catalog.of(store, scheduler, () -> 6);
    }

    private void lose(String folder) {
        store.delete(store.list(folder, Integer.MAX_VALUE).stream()
                .map(ObjectInfo::location)
                .toList());
    }
}
