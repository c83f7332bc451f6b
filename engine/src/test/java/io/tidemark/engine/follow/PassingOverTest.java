package io.tidemark.engine.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.MissingObjectException;
import io.tidemark.core.StoreFault;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Stopwatch;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.wrapper.ForwardingStore;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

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
    private final PassingOver passing = new PassingOver(lake, clock, () -> Duration.ofHours(1));

    @Test
    void oneDenialLeavesNoSnapshotOut() {
        denials = 1;
        assertThat(passing.tryFirst(1, this::ask)).isEmpty();
    }

    @Test
    void aDenialLeavesASnapshotOutOnlyOnceItHasLasted() {
        denials = Integer.MAX_VALUE;
        assertThatThrownBy(() -> passing.tryFirst(1, this::ask)).hasMessageContaining("denied");
        clock.sleep(Duration.ofHours(1));
        assertThat(passing.tryFirst(1, this::ask)).isPresent();
        passing.end();
        assertThatThrownBy(() -> passing.tryFirst(2, this::ask)).hasMessageContaining("denied");
    }

    @Test
    void aDenialThatEndsWithinTheRetentionCostsNoSnapshot() {
        denials = Integer.MAX_VALUE;
        assertThatThrownBy(() -> passing.tryFirst(1, this::ask)).hasMessageContaining("denied");
        clock.sleep(Duration.ofMinutes(59));
        assertThatThrownBy(() -> passing.tryFirst(1, this::ask)).hasMessageContaining("denied");
        denials = 0;
        assertThat(passing.tryFirst(1, this::ask)).isEmpty();
    }

    @Test
    void aSnapshotThatLacksAFileIsLeftOutAtOnce() {
        assertThat(passing.tryFirst(1, () -> {
                    throw new MissingObjectException(FILE);
                }))
                .isPresent();
    }

    @Test
    void oneWaitServesForAllThatAreDeniedUnlessAccessComesBack() {
        denials = Integer.MAX_VALUE;
        lake.put(FILE, new byte[1]);
        assertThatThrownBy(() -> passing.tryFirst(1, this::ask)).hasMessageContaining("denied");
        clock.sleep(Duration.ofHours(1));
        assertThat(passing.tryFirst(1, this::ask)).isPresent();
        assertThat(passing.tryFirst(2, () -> {
                    throw new DamagedObjectException(FILE, "access to it is denied, in other words");
                }))
                .isPresent();
        denials = 0;
        assertThatThrownBy(passing::confirm).hasFieldOrPropertyWithValue("code", ErrorCode.REFUSED);
    }

    static Stream<TidemarkException> faultsOfOthers() {
        return Stream.of(
                ErrorCode.INVALID.error("S3 denies a look", StoreFault.ofRead(StoreFault.Kind.DENIED, FILE, "denied")),
                ErrorCode.TOO_LARGE.error("The heap is full"),
                ErrorCode.INTERNAL.error("A worker ran out of memory"),
                new MissingObjectException("tables/1/vectors/lost"),
                new MissingObjectException(FILE),
                new DamagedObjectException(FILE, "it has changed, on one worker's mount"));
    }

    @ParameterizedTest
    @MethodSource("faultsOfOthers")
    void aFaultThatIsNotTheSnapshotsOwnHasToOutlastTheRetention(TidemarkException fault) {
        lake.put(FILE, new byte[1]);
        Runnable failing = () -> {
            throw fault;
        };
        assertThatThrownBy(() -> passing.tryFirst(1, failing)).isSameAs(fault);
        clock.sleep(Duration.ofMinutes(59));
        assertThatThrownBy(() -> passing.tryFirst(1, failing)).isSameAs(fault);
        clock.sleep(Duration.ofMinutes(1));
        assertThat(passing.tryFirst(1, failing)).isPresent();
    }

    private void ask() {
        if (denials-- > 0) {
            throw new DamagedObjectException(FILE, "access to it is denied");
        }
    }
}
