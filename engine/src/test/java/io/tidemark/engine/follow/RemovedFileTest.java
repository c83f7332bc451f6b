package io.tidemark.engine.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.StoreFault;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.engine.source.SourceHead.Logged;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.schema.Schema;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.wrapper.ForwardingStore;
import io.tidemark.timeline.change.FollowingBegun;
import io.tidemark.timeline.change.SnapshotsFollowed;
import io.tidemark.timeline.change.StateMachine;
import io.tidemark.timeline.state.Provenance;
import io.tidemark.timeline.state.SourceName;
import io.tidemark.timeline.state.SourceSnapshot;
import io.tidemark.timeline.state.TableState;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RemovedFileTest {
    private static final String OLD = "s3://lake/old.parquet";
    private static final String CURRENT = "s3://lake/current.parquet";

    private record Head(boolean listsTheFirst) implements SourceHead {
        @Override
        public Optional<SourceSnapshot> find(long id) {
            return id == 2 || listsTheFirst ? Optional.of(snapshot(id)) : Optional.empty();
        }

        @Override
        public SourceSnapshot current() {
            return snapshot(2);
        }

        @Override
        public String uuid() {
            return "uuid";
        }

        @Override
        public Schema schema() {
            return TableState.UNBORN.schema();
        }

        @Override
        public String layout(boolean spelled) {
            return "";
        }

        @Override
        public List<Logged> log() {
            return List.of(new Logged(2, 0));
        }
    }

    private final Set<String> denied = new HashSet<>();
    private boolean likeS3;
    private final ObjectStore lake = new ForwardingStore(new MemoryStore()) {
        @Override
        public Optional<ObjectInfo> stat(String location) {
            if (denied.contains(location)) {
                throw likeS3
                        ? ErrorCode.INVALID.error(
                                "It is denied", StoreFault.ofRead(StoreFault.Kind.DENIED, location, "403"))
                        : new DamagedObjectException(location, "access to it is denied");
            }
            return super.stat(location);
        }
    };
    private TableState state = TableState.UNBORN;

    @BeforeEach
    void overwrite() {
        state = StateMachine.apply(state, new FollowingBegun(new SourceName("lake", "db.t"), "uuid"), 0);
        state = StateMachine.apply(
                state, new SnapshotsFollowed(List.of(step(1, OLD, List.of()), step(2, CURRENT, List.of(0L))), null), 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFileThatIsThereAgainIsNotGone(boolean listed) {
        assertThat(isGone(listed)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLakeThatDeniesOrLacksEverythingTellsNothing(boolean listed) {
        denied.addAll(List.of(OLD, CURRENT));
        assertThatThrownBy(() -> isGone(listed)).hasMessageContaining("Cannot tell");
        denied.clear();
        lake.delete(List.of(OLD, CURRENT));
        assertThatThrownBy(() -> isGone(listed)).hasMessageContaining("Cannot tell");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDenialMeansDeletedOnlyOnceTheSourceHasExpiredItsSnapshots(boolean onS3) {
        likeS3 = onS3;
        denied.add(OLD);
        assertThatThrownBy(() -> isGone(true)).hasMessageContaining("denied");
        assertThat(isGone(false)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFileThatAloneIsMissingOrReplacedIsGone(boolean listed) {
        lake.delete(List.of(OLD));
        assertThat(isGone(listed)).isTrue();
        lake.put(OLD, new byte[2]);
        assertThat(isGone(listed)).isTrue();
    }

    private boolean isGone(boolean listed) {
        return new RemovedFile(lake, state, OLD).isGone(new Head(listed));
    }

    private SnapshotsFollowed.Step step(long id, String added, List<Long> removed) {
        lake.put(added, new byte[1]);
        ParquetSource file =
                new ParquetSource(added, 1, lake.stat(added).orElseThrow().etag(), 1, 0, 1, Binding.BY_FIELD_ID);
        return new SnapshotsFollowed.Step(
                snapshot(id), 0, List.of(new SnapshotsFollowed.Added(file, new Provenance(id, ""))), removed);
    }

    private static SourceSnapshot snapshot(long id) {
        return new SourceSnapshot(id, id - 1, 0, "overwrite", "");
    }
}
