package io.tidemark.cli;

import static io.tidemark.cli.StoppedCluster.copyOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.ErrorCode;
import io.tidemark.store.FolderStore;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.wrapper.ForwardingStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The backup has a first state of one file. The second has four, and the third one other. */
@Tag("slow")
class FullBackupTest {
    @TempDir
    Path folder;

    private final ObjectStore place = new MemoryStore();

    @BeforeEach
    void makeThreeStates() throws IOException {
        try (Site site = Site.idle(folder)) {
            site.shell.ok("table create t id:long --key id");
            site.write("t", 1);
        }
        cluster("store").backUp(place);
        try (Site site = Site.idle(folder)) {
            LongStream.rangeClosed(2, 4).forEach(id -> site.write("t", id));
        }
        copyOf(
                new FolderStore(folder.resolve("store")),
                new FolderStore(Files.createDirectory(folder.resolve("second"))));
        try (Site site = Site.idle(folder)) {
            site.write("t", 5);
            site.shell.ok("compact t");
            site.shell.ok("clean t --retain 0s");
        }
    }

    @Test
    void whatAFailedRunHasLeftMakesRoomAndTheLastStateStays() throws IOException {
        assertThatThrownBy(() -> cluster("second").backUp(withRoomFor(3))).hasMessageContaining("No space");
        shareTheSteps();
        assertThatThrownBy(() -> cluster("store").backUp(withRoomFor(1))).hasMessageContaining("No space");
        assertThat(files()).isOne();
        assertThat(restored("first")).containsExactly(1L);

        cluster("store").backUp(withRoomFor(2));

        assertThat(restored("third")).containsExactly(1L, 2L, 3L, 4L, 5L);
    }

    /** A run has copied the second state, and stalls at one of its last two writes while another finds the place full. */
    @ParameterizedTest
    @ValueSource(strings = {"/coming/", "/checkpoints/"})
    void noRoomIsMadeAtTheCostOfAStalledRun(String stallsAt) throws IOException {
        AtomicBoolean stalled = new AtomicBoolean();
        ObjectStore stalling = new ForwardingStore(place) {
            @Override
            public boolean putIfAbsent(String location, byte[] bytes) {
                if (location.contains(stallsAt) && !stalled.getAndSet(true)) {
                    shareTheSteps();
                    assertThatThrownBy(() -> cluster("store").backUp(withRoomFor(1)))
                            .hasMessageContaining("No space");
                }
                return super.putIfAbsent(location, bytes);
            }
        };

        if (stallsAt.equals("/coming/")) {
            // Its cluster is a copy, which cannot catch up.
            assertThatThrownBy(() -> cluster("second").backUp(stalling)).hasMessageContaining("has gone back");
            assertThat(restored("first")).containsExactly(1L);
        } else {
            cluster("second").backUp(stalling);
            assertThat(restored("later")).containsExactly(1L, 2L, 3L, 4L);
        }
        assertThat(stalled).isTrue();
    }

    /** Both folders stand for one cluster, at two times. */
    private void shareTheSteps() {
        ObjectStore second = new FolderStore(folder.resolve("second"));
        ObjectStore third = new FolderStore(folder.resolve("store"));
        second.list("witness/@backups/", Integer.MAX_VALUE)
                .forEach(step -> third.put(step.location(), second.get(step.location())));
    }

    private ObjectStore withRoomFor(int mostFiles) {
        return new ForwardingStore(place) {
            @Override
            public synchronized void put(String location, byte[] bytes) {
                if (location.endsWith(".parquet") && files() >= mostFiles) {
                    throw ErrorCode.UNAVAILABLE.error("No space", new IOException("No space left on device"));
                }
                super.put(location, bytes);
            }
        };
    }

    private long files() {
        return place.list("tables/", Integer.MAX_VALUE).stream()
                .map(ObjectInfo::location)
                .filter(location -> location.endsWith(".parquet"))
                .count();
    }

    private List<Long> restored(String name) throws IOException {
        Path store = Files.createDirectory(folder.resolve(name));
        copyOf(place, new FolderStore(store));
        try (Site site = new Site(folder, store)) {
            return site.ids("scan t");
        }
    }

    private StoppedCluster cluster(String name) {
        return new StoppedCluster(folder.resolve(name));
    }
}
