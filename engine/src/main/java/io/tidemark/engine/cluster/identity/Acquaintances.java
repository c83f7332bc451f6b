package io.tidemark.engine.cluster.identity;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.cluster.rpc.ServerDirectory;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The calling end of introductions. No message leaves for an address until this node and the process there have each found the
 * other's {@linkplain Proofs proof}. A server of release 0.3.0 or earlier has no {@link Doorkeeper}, and must instead list an
 * entry that was just put into the directory of servers.
 */
public final class Acquaintances {
    private static final Logger LOG = LoggerFactory.getLogger(Acquaintances.class);
    private static final Duration KNOCK_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration PROOF_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration STRANGER_REMEMBERED_FOR = Duration.ofSeconds(2);

    /** An older server's replies do not show a restart, so any gap in them may hide one. */
    private static final Duration OLDER_SERVER_TRUSTED_FOR = Duration.ofSeconds(3);

    /** How introductions travel. */
    public interface Wire {
        /** Reaches the node's {@link Doorkeeper#answer}. Empty if it has none. */
        Optional<byte[]> introduce(String url, byte[] message, Duration timeout);

        /** The URLs that a server finds in its directory. */
        List<String> directoryOf(String url, Duration timeout);
    }

    /** One message to one node. */
    public interface Call {
        /**
         * Empty if the node turned the pass down, and so did nothing.
         *
         * @param pass empty for an older server
         */
        Optional<byte[]> send(Optional<String> pass, Duration timeout);
    }

    private record Callee(String url, boolean serves) {}

    private static final class Meeting {
        final CompletableFuture<Verdict> verdict = new CompletableFuture<>();
        volatile long heardNanos;
    }

    private record Verdict(boolean sameStore, Optional<String> pass) {}

    private final Proofs proofs;
    private final ServerDirectory directory;
    private final Wire wire;
    private final Scheduler scheduler;
    private final Map<Callee, Meeting> meetings = new ConcurrentHashMap<>();
    private final Set<String> warnedOf = ConcurrentHashMap.newKeySet();

    public Acquaintances(Proofs proofs, ServerDirectory directory, Wire wire, Scheduler scheduler) {
        this.proofs = proofs;
        this.directory = directory;
        this.wire = wire;
        this.scheduler = scheduler;
    }

    public byte[] callServer(String url, Duration timeout, Call call) {
        return call(new Callee(url, true), timeout, call);
    }

    public byte[] callWorker(String url, Duration timeout, Call call) {
        return call(new Callee(url, false), timeout, call);
    }

    /** Whether the process that is at the address now is an older server of this store. */
    public boolean isOlderServer(String url) {
        Callee callee = new Callee(url, true);
        meetings.computeIfPresent(
                callee,
                (_, last) -> last.verdict.isDone()
                                && (hasLapsed(last) || last.verdict.resultNow().sameStore())
                        ? null
                        : last);
        try {
            return passFrom(callee, meetingWith(callee), PROOF_TIMEOUT).isEmpty();
        } catch (TidemarkException unproven) {
            return false;
        }
    }

    private byte[] call(Callee callee, Duration timeout, Call call) {
        long startNanos = scheduler.nanoTime();
        return attempt(callee, timeout, call)
                .or(() -> attempt(callee, timeout.minus(scheduler.since(startNanos)), call))
                .orElseThrow(() -> cannotCall(callee, "it turns down this node's pass"));
    }

    private Optional<byte[]> attempt(Callee callee, Duration timeout, Call call) {
        long startNanos = scheduler.nanoTime();
        Meeting meeting = meetingWith(callee);
        Optional<String> pass = passFrom(callee, meeting, timeout);
        Optional<byte[]> reply;
        try {
            reply = call.send(pass, timeout.minus(scheduler.since(startNanos)));
        } catch (TidemarkException e) {
            if (pass.isEmpty()) {
                meetings.remove(callee, meeting);
            }
            throw e;
        }
        if (reply.isEmpty()) {
            meetings.remove(callee, meeting);
        }
        meeting.heardNanos = scheduler.nanoTime();
        return reply;
    }

    private Optional<String> passFrom(Callee callee, Meeting meeting, Duration timeout) {
        if (!timeout.isPositive() || !(meeting.verdict.isDone() || scheduler.awaitDone(meeting.verdict, timeout))) {
            throw cannotCall(callee, "it has not yet shown which store it uses");
        }
        Verdict verdict = scheduler.await(meeting.verdict);
        if (!verdict.sameStore()) {
            throw cannotCall(callee, "it has not shown that it uses this node's store");
        }
        return verdict.pass();
    }

    /** A meeting goes on in the background, since it may take longer than any one call can wait. */
    private Meeting meetingWith(Callee callee) {
        Meeting last = meetings.get(callee);
        if (last != null && !hasLapsed(last)) {
            return last;
        }
        Meeting mine = new Meeting();
        Meeting current = meetings.compute(callee, (_, other) -> other == null || hasLapsed(other) ? mine : other);
        if (current.equals(mine)) {
            scheduler.start(() -> {
                try {
                    Verdict verdict = meet(callee);
                    mine.heardNanos = scheduler.nanoTime();
                    mine.verdict.complete(verdict);
                } catch (RuntimeException e) {
                    mine.verdict.completeExceptionally(ErrorCode.UNAVAILABLE.error(String.valueOf(e.getMessage()), e));
                } finally {
                    // After an error too, or no call to that address would ever be made again.
                    mine.verdict.completeExceptionally(cannotCall(callee, "the introduction failed"));
                }
            });
        }
        return current;
    }

    private boolean hasLapsed(Meeting meeting) {
        if (!meeting.verdict.isDone() || meeting.verdict.isCompletedExceptionally()) {
            return meeting.verdict.isCompletedExceptionally();
        }
        Verdict verdict = meeting.verdict.resultNow();
        Duration lasts = verdict.sameStore() ? OLDER_SERVER_TRUSTED_FOR : STRANGER_REMEMBERED_FOR;
        return verdict.pass().isEmpty() && scheduler.since(meeting.heardNanos).compareTo(lasts) > 0;
    }

    private Verdict meet(Callee callee) {
        String url = callee.url();
        if (wire.introduce(url, new byte[0], KNOCK_TIMEOUT).isEmpty()) {
            return callee.serves()
                    ? verdict(url, showsNewEntry(url), Optional.empty())
                    : new Verdict(false, Optional.empty());
        }
        byte[] reply = wire.introduce(url, proofs.recent().getBytes(StandardCharsets.UTF_8), PROOF_TIMEOUT)
                .orElse(new byte[0]);
        String[] proofAndPass = new String(reply, StandardCharsets.UTF_8).split(" ", 2);
        return proofAndPass.length == 2 && proofs.has(proofAndPass[0])
                ? verdict(url, true, Optional.of(proofAndPass[1]))
                : verdict(url, false, Optional.empty());
    }

    private boolean showsNewEntry(String url) {
        String entry = ServerDirectory.testEntry(url, scheduler.uniqueName());
        try {
            directory.add(entry);
            return wire.directoryOf(url, PROOF_TIMEOUT).contains(entry);
        } finally {
            directory.remove(entry);
        }
    }

    private Verdict verdict(String url, boolean sameStore, Optional<String> pass) {
        if (sameStore) {
            warnedOf.remove(url);
        } else if (warnedOf.add(url)) {
            LOG.warn(
                    "The node at {} uses another store, or a copy of this one. This node has no dealings with it.",
                    url);
        }
        return new Verdict(sameStore, pass);
    }

    private static TidemarkException cannotCall(Callee callee, String problem) {
        return ErrorCode.UNAVAILABLE.error("Cannot call " + callee.url() + ": " + problem);
    }
}
