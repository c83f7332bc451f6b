package io.tidemark.engine.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.MissingObjectException;
import io.tidemark.engine.Stopwatch;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.wrapper.ForwardingStore;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class PassingOverTest {
    private static final String FILE = "s3://lake/file.parquet";

    private int denials;
    private final Stopwatch clock = new Stopwatch();
    private final ObjectStore lake = new ForwardingStore(new MemoryStore()) {
        @Override
        public Optional<ObjectInfo> stat(String location) {
            ask();
            return super.stat(location);
        }
    };
    private final PassingOver passing = new PassingOver(lake, clock);

    @Test
    void oneDenialLeavesNoSnapshotOut() {
        denials = 1;
        assertThat(passing.tryFirst(1, this::ask)).isEmpty();
    }

    @Test
    void aDenialLeavesASnapshotOutOnlyOnceItHasLasted() {
        denials = Integer.MAX_VALUE;
        assertThatThrownBy(() -> passing.tryFirst(1, this::ask)).hasMessageContaining("denied");
        clock.sleep(Duration.ofMinutes(1));
        assertThat(passing.tryFirst(1, this::ask)).isPresent();
        assertThatThrownBy(() -> passing.tryFirst(2, this::ask)).hasMessageContaining("denied");
    }

    @Test
    void aSnapshotThatLacksAFileIsLeftOutAtOnce() {
        assertThat(passing.tryFirst(1, () -> {
                    throw new MissingObjectException(FILE);
                }))
                .isPresent();
    }

    private void ask() {
        if (denials-- > 0) {
            throw new DamagedObjectException(FILE, "access to it is denied");
        }
    }
}
