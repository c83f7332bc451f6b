package io.tidemark.engine.cluster.identity;

import io.tidemark.core.Scheduler;
import io.tidemark.format.key.KeyDigest;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * Two workers that hold the same server's pass have each shown that they use that server's store, so they need no introduction
 * to each other. A voucher shows such a pass to one address, and does not give it away.
 */
final class Vouchers {
    /** Merges go on while their only server restarts. */
    static final Duration GOOD_FOR = Duration.ofMinutes(1);

    private final Scheduler scheduler;
    private final SequencedMap<String, Long> honouredNanos = new LinkedHashMap<>();

    Vouchers(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** The node that gave this pass has just taken a call with it. */
    synchronized void honoured(String pass) {
        honouredNanos.putFirst(pass, scheduler.nanoTime());
        forgetLapsed();
    }

    synchronized boolean anyHonouredWithin(Duration time) {
        return !honouredNanos.isEmpty()
                && scheduler.since(honouredNanos.firstEntry().getValue()).compareTo(time) < 0;
    }

    Optional<String> toShowAt(String url) {
        return passes().stream().findFirst().map(pass -> voucher(pass, url));
    }

    boolean isGoodAt(String url, String shown) {
        return passes().stream().anyMatch(pass -> voucher(pass, url).equals(shown));
    }

    /** The latest first. */
    private synchronized List<String> passes() {
        forgetLapsed();
        return List.copyOf(honouredNanos.keySet());
    }

    private void forgetLapsed() {
        while (!honouredNanos.isEmpty()
                && scheduler.since(honouredNanos.lastEntry().getValue()).compareTo(GOOD_FOR) > 0) {
            honouredNanos.pollLastEntry();
        }
    }

    private static String voucher(String pass, String url) {
        byte[] both = (url + " " + pass).getBytes(StandardCharsets.UTF_8);
        KeyDigest digest = KeyDigest.of(both, 0, both.length);
        return HexFormat.of().toHexDigits(digest.high()) + HexFormat.of().toHexDigits(digest.low());
    }
}
