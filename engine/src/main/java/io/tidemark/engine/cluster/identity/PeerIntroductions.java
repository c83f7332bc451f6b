package io.tidemark.engine.cluster.identity;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The calling end of introductions. No message leaves for an address until this node and the process there have each found the
 * other's {@linkplain Proofs proof}. A request for pieces tries one of the {@link Vouchers} first.
 */
public final class PeerIntroductions {
    private static final Logger LOG = LoggerFactory.getLogger(PeerIntroductions.class);
    private static final Duration KNOCK_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration PROOF_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration STRANGER_REMEMBERED_FOR = Duration.ofSeconds(2);

    /** How introductions travel. */
    public interface Wire {
        /** Reaches the node's {@link PeerAuthenticator#answer}. */
        byte[] introduce(String url, byte[] message, Duration timeout);
    }

    /** One message to one node. */
    public interface Call {
        /** Empty if the node turned the pass down, and so did nothing. */
        Optional<byte[]> send(String pass, Duration timeout);
    }

    /** @param pass empty if the node uses another store */
    private record Verdict(Optional<String> pass, long reachedNanos) {}

    private final Proofs proofs;
    private final Wire wire;
    private final Scheduler scheduler;
    private final Map<String, CompletableFuture<Verdict>> meetings = new ConcurrentHashMap<>();
    private final Set<String> warnedOf = ConcurrentHashMap.newKeySet();

    public PeerIntroductions(Proofs proofs, Wire wire, Scheduler scheduler) {
        this.proofs = proofs;
        this.wire = wire;
        this.scheduler = scheduler;
    }

    public byte[] call(String url, Duration timeout, Call call) {
        return onceIntroduced(url, timeout, (pass, left) -> {
            Optional<byte[]> reply = call.send(pass, left);
            if (reply.isPresent()) {
                proofs.vouchers().honoured(pass);
            }
            return reply;
        });
    }

    /** Whether the node there has shown that it uses another store. */
    public boolean isStranger(String url) {
        try {
            return meet(url).isEmpty();
        } catch (TidemarkException unanswered) {
            return false;
        }
    }

    /** A worker that has not reached the same server turns a voucher down. */
    public byte[] askForPieces(String url, Duration timeout, Call call) {
        long startNanos = scheduler.nanoTime();
        CompletableFuture<Verdict> meeting = meetings.get(url);
        return proofs.vouchers()
                .toShowAt(url)
                .filter(_ -> meeting == null || hasLapsed(meeting))
                .flatMap(voucher -> call.send(voucher, timeout))
                .orElseGet(() -> onceIntroduced(url, timeout.minus(scheduler.since(startNanos)), call));
    }

    private byte[] onceIntroduced(String url, Duration timeout, Call call) {
        long startNanos = scheduler.nanoTime();
        return attempt(url, timeout, call)
                .or(() -> attempt(url, timeout.minus(scheduler.since(startNanos)), call))
                .orElseThrow(() -> cannotCall(url, "it turns down this node's pass"));
    }

    private Optional<byte[]> attempt(String url, Duration timeout, Call call) {
        long startNanos = scheduler.nanoTime();
        CompletableFuture<Verdict> meeting = meetingWith(url);
        if (!timeout.isPositive() || !(meeting.isDone() || scheduler.awaitDone(meeting, timeout))) {
            throw cannotCall(url, "it has not yet shown which store it uses");
        }
        String pass = scheduler
                .await(meeting)
                .pass()
                .orElseThrow(() -> cannotCall(url, "it has not shown that it uses this node's store"));
        Optional<byte[]> reply = call.send(pass, timeout.minus(scheduler.since(startNanos)));
        if (reply.isEmpty()) {
            meetings.remove(url, meeting);
        }
        return reply;
    }

    /** A meeting goes on in the background, since it may take longer than any one call can wait. */
    private CompletableFuture<Verdict> meetingWith(String url) {
        CompletableFuture<Verdict> last = meetings.get(url);
        if (last != null && !hasLapsed(last)) {
            return last;
        }
        CompletableFuture<Verdict> mine = new CompletableFuture<>();
        CompletableFuture<Verdict> current =
                meetings.compute(url, (_, other) -> other == null || hasLapsed(other) ? mine : other);
        if (current.equals(mine)) {
            scheduler.start(() -> {
                try {
                    mine.complete(new Verdict(meet(url), scheduler.nanoTime()));
                } catch (RuntimeException e) {
                    mine.completeExceptionally(ErrorCode.UNAVAILABLE.error(String.valueOf(e.getMessage()), e));
                } finally {
                    // After an error too, or no call to that address would ever be made again.
                    mine.completeExceptionally(cannotCall(url, "the introduction failed"));
                }
            });
        }
        return current;
    }

    private boolean hasLapsed(CompletableFuture<Verdict> meeting) {
        if (!meeting.isDone() || meeting.isCompletedExceptionally()) {
            return meeting.isCompletedExceptionally();
        }
        Verdict verdict = meeting.resultNow();
        return verdict.pass().isEmpty()
                && scheduler.since(verdict.reachedNanos()).compareTo(STRANGER_REMEMBERED_FOR) > 0;
    }

    private Optional<String> meet(String url) {
        wire.introduce(url, new byte[0], KNOCK_TIMEOUT);
        byte[] reply = wire.introduce(url, proofs.recent().getBytes(StandardCharsets.UTF_8), PROOF_TIMEOUT);
        String[] proofAndPass = new String(reply, StandardCharsets.UTF_8).split(" ", 2);
        if (proofAndPass.length == 2 && proofs.has(proofAndPass[0])) {
            warnedOf.remove(url);
            return Optional.of(proofAndPass[1]);
        }
        if (warnedOf.add(url)) {
            LOG.warn(
                    "The node at {} uses another store, or a copy of this one. This node has no dealings with it.",
                    url);
        }
        return Optional.empty();
    }

    private static TidemarkException cannotCall(String url, String problem) {
        return ErrorCode.UNAVAILABLE.error("Cannot call " + url + ": " + problem);
    }
}
