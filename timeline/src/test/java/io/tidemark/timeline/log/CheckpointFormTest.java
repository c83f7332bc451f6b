package io.tidemark.timeline.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.SystemScheduler;
import io.tidemark.format.part.Part;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectInfo;
import io.tidemark.timeline.Fixtures;
import io.tidemark.timeline.change.Committed;
import io.tidemark.timeline.change.IndexPlanned;
import io.tidemark.timeline.change.StateMachine;
import io.tidemark.timeline.change.TableCreated;
import io.tidemark.timeline.state.TableState;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointFormTest {
    private static final int AMPLE = 1 << 20;

    @AutoClose
    private final SystemScheduler scheduler = new SystemScheduler();

    private final MemoryStore store = new MemoryStore();

    /** The history is the longest list, with 12 events. */
    @ParameterizedTest
    @CsvSource({"1, 4", "5, 4", "10, 4", "11, 4", "12, 3", "1000, 3"})
    void anySizeOfSliceKeepsTheWholeState(int sliceEntries, byte version) {
        byte[] bytes = encode(head(10), sliceEntries, AMPLE);

        assertThat(bytes[4]).isEqualTo(version);
        assertThat(parts().isEmpty()).isEqualTo(version == 3);
        assertThat(Smile.write(decode(bytes))).isEqualTo(Smile.write(head(10)));
    }

    @Test
    void aCommitCountsForEachOfItsParts() {
        TableState state = StateMachine.apply(TableState.UNBORN, new TableCreated(Fixtures.HEADER), 0);
        for (int i = 0; i < 3; i++) {
            Committed one = Fixtures.commit("commit-" + i);
            List<Part> deletes = Collections.nCopies(
                    100, new Part(null, one.parts().getFirst().keys(), Map.of()));
            state = StateMachine.apply(state, new Committed(one.claim(), deletes, false), i);
        }
        Head head = new Head(7, "token", state);

        byte[] bytes = encode(head, 100, AMPLE);

        assertThat(parts())
                .filteredOn(part -> part.location().contains("slice"))
                .hasSize(3);
        assertThat(Smile.write(decode(bytes))).isEqualTo(Smile.write(head));
    }

    @Test
    void aPartIsNeverHeldUncompressed() {
        List<byte[]> value = Collections.nCopies(8_000, new byte[1_000]);
        CheckpointParts parts = new CheckpointParts(store, "parts/"::concat, 16 << 20);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        parts.write(value, "warm", _ -> {});
        long before = threads.getCurrentThreadAllocatedBytes();

        assertThat(parts.write(value, "head", _ -> {})).hasSize(1);

        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(2_000_000);
    }

    /** Receipts are in no slice. Smile is written 8,000 bytes at a time. */
    @ParameterizedTest
    @ValueSource(ints = {500, 10_000})
    void noObjectIsLargerThanAPart(int sliceEntries) {
        Head head = head(2000);

        byte[] bytes = encode(head, sliceEntries, 8000);

        assertThat(parts()).hasSizeGreaterThan(20).allMatch(part -> part.size() < 16_000);
        assertThat(Smile.write(decode(bytes))).isEqualTo(Smile.write(head));
    }

    @Test
    void aPartThatIsMissingFromTheMiddleIsNamedAsMissing() {
        byte[] bytes = encode(head(2000), 10_000, 8000);
        for (ObjectInfo part : parts()) {
            byte[] kept = store.get(part.location());
            store.delete(List.of(part.location()));
            assertThatThrownBy(() -> decode(bytes))
                    .isInstanceOf(MissingObjectException.class)
                    .hasMessageContaining(part.location());
            store.put(part.location(), kept);
        }
    }

    @Test
    void everyFlippedBitAndCutIsNamed() {
        byte[] bytes = encode(head(10), 5, AMPLE);
        forEachDamage(
                bytes,
                damaged -> assertThatThrownBy(() -> decode(damaged))
                        .isInstanceOf(DamagedObjectException.class)
                        .hasMessageContaining("the/checkpoint"));

        String part = parts().getLast().location();
        Consumer<byte[]> check = damaged -> {
            store.delete(List.of(part));
            store.put(part, damaged);
            assertThatThrownBy(() -> decode(bytes))
                    .isInstanceOf(DamagedObjectException.class)
                    .hasMessageContaining(part);
        };
        byte[] another = store.get(parts().getFirst().location());
        forEachDamage(store.get(part), check);
        check.accept(another);
    }

    @Test
    void aSlicedCheckpointOfTheFirstReleaseOpens() {
        TableState state = head(10).state();
        // Its lists are replaced by those of the slices.
        byte[] first = encode(head(10), 1000, AMPLE);
        byte[] slice = new StoredForm<>(new Envelope("TMCS", 1), CheckpointForm.Slice.class)
                .encode(new CheckpointForm.Slice(
                        state.files().all().toList(),
                        List.copyOf(state.tail().commits().values()),
                        List.copyOf(state.history().values()),
                        List.copyOf(state.snapshots().values())));
        byte[] bytes = new Envelope("TMCP", 2)
                .seal(
                        2 * Integer.BYTES + first.length + slice.length,
                        body -> body.putInt(first.length)
                                .put(first)
                                .putInt(slice.length)
                                .put(slice));

        assertThat(Smile.write(decode(bytes))).isEqualTo(Smile.write(head(10)));
    }

    @Test
    void partsAloneAreNoCheckpointAndGoWithTheNextTrim() {
        TableLog log = new TableLog(store, "t");
        String folder = TableLog.folderOf("t") + "checkpoints/";
        TableLog.Checkpoint written = log.writeCheckpoint(head(10), 5);
        assertThat(log.latestCheckpoint()).isEqualTo(written);

        store.delete(List.of(store.list(folder, 1).getFirst().location()));
        assertThat(log.latestCheckpointSlot()).isZero();

        TableLog.Checkpoint next = log.writeCheckpoint(new Head(9, "token", head(10).state()), 5);
        log.trimThrough(9);
        assertThat(store.list(folder, 100).stream().mapToLong(ObjectInfo::size).sum())
                .isEqualTo(next.bytes());
        assertThat(log.readCheckpoint(9, scheduler).state().history()).hasSize(12);
    }

    private static void forEachDamage(byte[] bytes, Consumer<byte[]> check) {
        for (int i = 0; i < bytes.length; i++) {
            byte[] flipped = bytes.clone();
            flipped[i] ^= (byte) (1 << (i % 8));
            check.accept(flipped);
            check.accept(Arrays.copyOf(bytes, i));
        }
    }

    private byte[] encode(Head head, int sliceEntries, int partBytes) {
        return new CheckpointForm(sliceEntries)
                .encode(head, new CheckpointParts(store, "parts/"::concat, partBytes), _ -> {});
    }

    private Head decode(byte[] bytes) {
        return CheckpointForm.decode(
                bytes, "the/checkpoint", new CheckpointParts(store, "parts/"::concat, AMPLE), scheduler);
    }

    private List<ObjectInfo> parts() {
        return store.list("parts/", Integer.MAX_VALUE);
    }

    private static Head head(int commits) {
        TableState state = StateMachine.apply(TableState.UNBORN, new TableCreated(Fixtures.HEADER), 0);
        for (int i = 0; i < commits; i++) {
            state = StateMachine.apply(state, Fixtures.commit("commit-" + i), i);
        }
        return new Head(
                7,
                "token",
                StateMachine.apply(state, new IndexPlanned("plan", "by_id", List.of("id"), null, 5), commits));
    }
}
