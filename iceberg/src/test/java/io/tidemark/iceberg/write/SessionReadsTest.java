package io.tidemark.iceberg.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class SessionReadsTest {
    private static final String UUID = "01234567-0000-0000-0000-000000000000";

    private final Set<String> jar = new TreeSet<>();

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
        return new SessionReads(new Cookies(String.join("=1; ", jar)), new Handle(UUID, loadedAt, null));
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
