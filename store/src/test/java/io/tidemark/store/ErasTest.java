package io.tidemark.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.SystemScheduler;
import io.tidemark.store.wrapper.ForwardingStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ErasTest {
    private final SystemScheduler scheduler = new SystemScheduler();
    private final ObjectStore store = new MemoryStore();
    private final Eras eras = new Eras(store, scheduler, () -> true);

    @AfterEach
    void stop() {
        scheduler.close();
    }

    @Test
    void serversThatStartTogetherStayInOneEraAndLeaveThreeObjects() {
        Era first = eras.join();

        assertThat(first.firstInstant()).isZero();
        assertThat(scheduler.map(Collections.nCopies(64, eras), 8, Eras::join)).containsOnly(first);
        eras.join();
        assertThat(store.list("", 9)).hasSize(3);
    }

    @Test
    void aStartWithNoRunningPeerSkipsInstantsWithinTheEra() {
        Era first = eras.join();
        assertThat(new Eras(store, scheduler).join())
                .as("beside the first start")
                .isEqualTo(first);
        long beforeTheStop = scheduler.nowMillis();
        eras.leave();

        Era next = new Eras(store, scheduler).join();

        assertThat(next.id()).isEqualTo(first.id());
        assertThat(next.firstInstant()).isGreaterThanOrEqualTo(beforeTheStop * 1000);
        assertThat(eras.join()).as("beside a running peer").isEqualTo(next);
        Restarts restarts = Restarts.of(store, next);
        assertThat(restarts.restoredInstant()).isZero();
        assertThat(restarts.skippedTo(next.firstInstant() + 1000))
                .as("a later start of a peer")
                .isTrue();
        assertThat(restarts.all())
                .singleElement()
                .satisfies(restart -> assertThat(restart.untilMillis()).isGreaterThanOrEqualTo(beforeTheStop));
        assertThat(Restarts.of(store, eras.begin()).all()).as("after a restore").isEmpty();
    }

    @Test
    void aCanaryThatAPeerReplacesUnderAStartIsNoRestore() {
        Era first = eras.join();
        List<String> asked = new ArrayList<>();
        ObjectStore overtaken = new ForwardingStore(store) {
            @Override
            public Optional<String> arrivalOf(String location) {
                if (asked.add(location) && asked.size() == 1) {
                    eras.keepUpWith(1);
                }
                return super.arrivalOf(location);
            }
        };

        assertThat(new Eras(overtaken, scheduler, () -> true).join()).isEqualTo(first);
    }

    @Test
    void eachEraBeginsAboveTheLastWhateverTheClockSays() {
        Era last = eras.join();
        for (int round = 0; round < 5; round++) {
            Era next = eras.begin();

            assertThat(next.firstInstant()).isGreaterThan(last.firstInstant()).isLessThan(1L << 53);
            assertThat(eras.join()).isEqualTo(next);
            last = next;
        }
    }

    @Test
    void aRecordThatASlowServerWroteAgainIsNotBelieved() {
        ObjectStore ofTheSlowServer = new MemoryStore();
        new Eras(ofTheSlowServer, scheduler).join();
        new Eras(ofTheSlowServer, scheduler).join();
        eras.join();
        String second = ofTheSlowServer.list("layout/eras/", 2).get(1).location();
        List<Era> others = new ArrayList<>();
        ObjectStore overtaken = new ForwardingStore(store) {
            @Override
            public byte[] get(String location) {
                if (location.equals(second) && others.isEmpty()) {
                    others.add(eras.join());
                    assertThat(store.putIfAbsent(second, ofTheSlowServer.get(second)))
                            .isTrue();
                }
                return super.get(location);
            }
        };

        Era joined = new Eras(overtaken, scheduler).join();

        assertThat(others).containsExactly(joined);
    }

    @Test
    void aDamagedRecordBeginsAnEra() {
        eras.join();
        store.put(store.list("layout/eras/", 1).get(0).location(), new byte[3]);

        assertThat(eras.join().firstInstant()).isPositive();
    }

    @Test
    void aVersionedBucketCannotGoBackToItsCanary() {
        List<String> hidden = new ArrayList<>();
        ObjectStore versioned = new ForwardingStore(store) {
            @Override
            public void delete(List<String> locations) {
                hidden.addAll(locations);
            }

            @Override
            public List<OldVersion> eraseOldVersions(String folder, long deletedByMillis, Predicate<String> spared) {
                store.delete(
                        hidden.stream().filter(key -> key.startsWith(folder)).toList());
                return List.of();
            }
        };
        Eras running = new Eras(versioned, scheduler);
        running.join();
        running.keepUpWith(1);
        List<String> earlier = locations();
        running.keepUpWith(2);

        store.delete(locations().stream().filter(key -> !earlier.contains(key)).toList());

        assertThat(eras.join().firstInstant()).isPositive();
    }

    @Test
    void busyServersShareACanaryAndIdleOnesWriteNone() {
        Eras other = new Eras(store, scheduler, () -> true);
        Era era = other.join();
        eras.join();
        List<String> atTheStart = locations();

        eras.keepUpWith(1);
        List<String> renewed = locations();
        other.keepUpWith(1);
        eras.keepUpWith(1);

        assertThat(locations()).isEqualTo(renewed).isNotEqualTo(atTheStart);
        other.keepUpWith(1);
        assertThat(locations())
                .as("the shared one may be older than its progress")
                .isNotEqualTo(renewed);
        assertThat(eras.join()).isEqualTo(era);
    }

    @Test
    void aRunningServerDoesNotHideARestore() {
        Era first = eras.join();
        locations().forEach(location -> store.put(location, store.get(location)));

        eras.keepUpWith(1);
        eras.leave();

        assertThat(new Eras(store, scheduler).join().id()).isNotEqualTo(first.id());
    }

    private List<String> locations() {
        return store.list("", Integer.MAX_VALUE).stream()
                .map(ObjectInfo::location)
                .toList();
    }

    @Test
    void aFullStoreKeepsItsEra() {
        Era first = eras.join();
        ObjectStore full = new ForwardingStore(store) {
            @Override
            public boolean putIfAbsent(String location, byte[] bytes) {
                throw ErrorCode.UNAVAILABLE.error("It is full");
            }
        };

        eras.leave();

        Era next = new Eras(full, scheduler).join();

        assertThat(next.id()).isEqualTo(first.id());
        assertThat(next.firstInstant()).isPositive();
    }

    @Test
    void aChmodOrAMoveIsNoRestore(@TempDir Path temporary) throws IOException {
        Path root = temporary.resolve("store");
        Files.createDirectories(root.resolve("layout"));
        Files.setLastModifiedTime(root, FileTime.fromMillis(0));
        ObjectStore folder = new FolderStore(root);
        Era first = new Eras(folder, scheduler).join();

        for (ObjectInfo object : folder.list("", 9)) {
            Files.setPosixFilePermissions(
                    root.resolve(object.location()), PosixFilePermissions.fromString("rw-rw----"));
        }
        Path moved = Files.move(root, temporary.resolve("moved"));

        assertThat(new Eras(new FolderStore(moved), scheduler).join()).isEqualTo(first);
    }

    @Test
    void aReplicaThatKeepsEachObjectsTimeIsToldByItsName() {
        eras.join();
        ObjectStore replica = new ForwardingStore(store) {
            @Override
            public String uriOf(String location) {
                return "s3://replica/" + location;
            }
        };

        Era next = new Eras(replica, scheduler).join();

        assertThat(next.firstInstant()).isPositive();
        assertThat(new Eras(replica, scheduler).join().id()).isEqualTo(next.id());
    }
}
