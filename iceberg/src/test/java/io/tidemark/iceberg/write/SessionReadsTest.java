package io.tidemark.iceberg.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class SessionReadsTest {
    private static final String UUID = "01234567-0000-0000-0000-000000000000";

    private final Set<String> jar = new TreeSet<>();
    private long nowMillis;

    @Test
    void repliesThatCrossLoseNoRead() {
        keep(request(10));
        SessionReads early = request(10);
        SessionReads late = request(20);
        SessionReads load = request(30);
        early.noteScan(10, 10);
        late.noteScan(20, 20);
        int mark = load.noteLoad(30);
        keep(early);
        keep(late);
        keep(load);
        assertThat(request(30).after(mark).min()).hasValue(10);
    }

    @Test
    void anOutdatedSnapshotPassesForTimeTravelOnlyAMinuteAfterItWasRefused() {
        keep(request(10));
        for (long millis : new long[] {100_000, 100_001, 159_999, 160_000}) {
            nowMillis = millis;
            SessionReads reads = request(20);
            int mark = reads.noteLoad(20);
            reads.noteScan(10, 20);
            assertThat(reads.after(mark).min()).hasValue(millis < 160_000 ? 10 : 20);
            reads.noteRefusal(20);
            keep(reads);
        }
    }

    @Test
    void aLongSessionOfSparkKnowsWhatItsRecentStatementsLoadedAndErrsOnlyTowardsOlderLoads() {
        int loads = 3_000;
        for (long instant = 1; instant <= loads; instant++) {
            SessionReads reads = request(instant);
            assertThat(reads.noteLoadToScan(instant)).isEqualTo(instant - 1);
            reads.noteSpark();
            assertThat(reads.noteLoadToScan(instant)).isEqualTo(instant - 1);
            keep(reads);
        }

        assertThat(jar).hasSizeLessThan(60);
        for (int mark = 0; mark < loads; mark++) {
            int age = loads - mark;
            assertThat(request(loads).loadedFrom(mark).orElseThrow())
                    .isBetween(mark + 1L - (age < 24 ? 0 : age), mark + 1L);
        }
    }

    @Test
    void aLateReplyThatSetsTheHandleBackHidesNoScan() {
        for (long scanned : new long[] {10, 20}) {
            jar.clear();
            SessionReads first = request(10);
            first.noteScan(10, 10);
            keep(first);
            SessionReads load = request(20);
            int mark = load.noteLoad(20);
            keep(load);

            SessionReads scan = request(10);
            scan.noteScan(scanned, 10);

            assertThat(scan.after(mark)).containsExactly(scanned);
        }
    }

    @Test
    void aLongSessionKeepsFewCookiesAndErrsOnlyTowardsOlderReads() {
        int scans = 5_000;
        for (long instant = 1; instant <= scans; instant++) {
            SessionReads reads = request(instant);
            assertThat(reads.noteLoad(instant)).isEqualTo(instant - 1);
            reads.noteScan(instant, instant);
            reads.noteScan(instant, instant);
            keep(reads);
        }
        assertThat(jar).hasSizeLessThan(30);
        for (int mark = 0; mark < scans; mark++) {
            assertThat(request(scans).after(mark).min().orElseThrow()).isBetween(mark - (scans - mark) + 1L, mark + 1L);
        }
    }

    private SessionReads request(long loadedAt) {
        return new SessionReads(new Cookies(String.join("=1; ", jar)), new Handle(UUID, loadedAt, null), nowMillis);
    }

    private void keep(SessionReads reply) {
        for (String cookie : reply.asCookies("/t")) {
            String name = cookie.substring(0, cookie.indexOf('='));
            if (cookie.contains("Max-Age=0")) {
                jar.remove(name);
            } else {
                jar.add(name);
            }
        }
    }
}
