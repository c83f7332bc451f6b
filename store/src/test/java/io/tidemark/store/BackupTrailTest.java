package io.tidemark.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.SystemScheduler;
import java.util.List;
import org.junit.jupiter.api.Test;

class BackupTrailTest {
    private final ObjectStore cluster = new MemoryStore();
    private final ObjectStore backup = new MemoryStore();

    @Test
    void aSnapshotFromBetweenTwoRunsShowsHoweverManyRunsGoElsewhere() {
        run(cluster, backup, 5);
        ObjectStore snapshot = new MemoryStore();
        cluster.list("", 100).forEach(object -> snapshot.put(object.location(), cluster.get(object.location())));
        run(cluster, backup, 5);

        for (ObjectStore restarted : new ObjectStore[] {cluster, snapshot}) {
            for (int runs = 0; runs < 5; runs++) {
                run(restarted, new MemoryStore(), 9);
            }
        }

        assertThat(new BackupTrail(cluster, backup, 9).showsALoss()).isFalse();
        assertThat(new BackupTrail(snapshot, backup, 9).showsALoss()).isTrue();
        assertThat(cluster.list("", 100)).as("one step for each start").hasSize(2);
        assertThat(backup.list("", 100)).hasSize(1);
    }

    @Test
    void aRestoreBeginsAboveAStartThatIsAheadOfItsClock() {
        try (SystemScheduler scheduler = new SystemScheduler()) {
            long start = (scheduler.nowMillis() + 600_000) * 1000;
            run(cluster, backup, start);

            assertThat(new Eras(backup, scheduler).join().firstInstant()).isGreaterThan(start + (1L << 35));
        }
    }

    @Test
    void itsStoredNamesStayReadable() {
        backup.put("witness/@backups/steps/7000/999999999996", new byte[0]);
        backup.put("witness/@backups/restarts/0-5-7000", new byte[0]);
        cluster.put("witness/@backups/steps/7000/999999999997", new byte[0]);

        assertThat(new BackupTrail(cluster, backup, 7000).showsALoss()).isTrue();
        cluster.put("witness/@backups/steps/7000/999999999996", new byte[0]);
        assertThat(new BackupTrail(cluster, backup, 7000).showsALoss()).isFalse();
        try (SystemScheduler scheduler = new SystemScheduler()) {
            Era era = new Eras(backup, scheduler).join();
            assertThat(Restarts.of(backup, era))
                    .isEqualTo(new Restarts(
                            era.firstInstant(), List.of(new Restarts.Restart(0, 5, 7000, era.firstInstant()))));
        }
    }

    private static void run(ObjectStore from, ObjectStore into, long start) {
        BackupTrail trail = new BackupTrail(from, into, start);
        trail.begin(Restarts.NONE);
        trail.step();
        trail.tidy();
    }
}
