package io.tidemark.client.http;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.core5.http.HttpStatus;
import org.jspecify.annotations.Nullable;

/**
 * Asks an address whether any server still works on the calls that wait there. Behind a balancer, healthy servers
 * answer the probes of an address while a frozen one holds a call.
 */
final class WaitingCalls {
    static final String HEADER = "Tidemark-Call";

    private static final Duration FIRST_QUESTION_AFTER = Duration.ofSeconds(1);
    private static final Duration QUESTION_GAP = Duration.ofMillis(400);
    private static final Duration QUESTION_TIMEOUT = Duration.ofSeconds(2);
    /** With no silent server, a call that nobody has may only be queued in a proxy, so it gets all its patience. */
    private static final Duration LOST_WITH_A_SERVER_FOR = Duration.ofSeconds(1);

    private static final int IDS_IN_A_HEADER = 200;

    /** The times of the first and the last of the answers in a row that did not know a call. */
    private record Unknown(long fromNanos, long toNanos, boolean silentServer) {}

    /** One attempt at a call. */
    final class Ticket {
        final String id = HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
        private final AtomicBoolean queued = new AtomicBoolean();
        private final AtomicBoolean lostBefore;
        private volatile @Nullable Unknown unknown;

        private Ticket(AtomicBoolean lostBefore) {
            this.lostBefore = lostBefore;
        }

        /** Throws once the call, which has made no progress since then, is known to be lost. It does not block. */
        void check(long sinceNanos, Duration patience) throws IOException {
            if (System.nanoTime() - sinceNanos < FIRST_QUESTION_AFTER.toNanos()) {
                return;
            }
            Unknown last = unknown;
            if (last != null
                    && Math.min(last.toNanos - last.fromNanos, last.toNanos - sinceNanos)
                            >= (last.silentServer && !lostBefore.get() ? LOST_WITH_A_SERVER_FOR : patience).toNanos()) {
                // Other kept connections may lead to the same server.
                http.closeIdle();
                lostBefore.set(true);
                throw new IOException("no server is working on the request");
            }
            if (queued.compareAndSet(false, true)) {
                waiting.add(this);
            }
            if (System.nanoTime() - askedNanos >= QUESTION_GAP.toNanos() && asking.compareAndSet(false, true)) {
                Connections.daemon(WaitingCalls.this::ask, "tidemark-probe").start();
            }
        }

        private void note(boolean running, boolean silentServer) {
            Unknown last = unknown;
            long now = System.nanoTime();
            unknown = running ? null : new Unknown(last == null ? now : last.fromNanos, now, silentServer);
        }
    }

    private final Connections http;
    private final Supplier<HttpUriRequestBase> question;
    private final Queue<Ticket> waiting = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean asking = new AtomicBoolean();
    private volatile long askedNanos = System.nanoTime() - QUESTION_GAP.toNanos();

    WaitingCalls(Connections http, Supplier<HttpUriRequestBase> question) {
        this.http = http;
        this.question = question;
    }

    /** @param lostBefore shared by a call's attempts. Only the first loss is quick, as a proxy may just be slow to pass it on. */
    Ticket ticket(AtomicBoolean lostBefore) {
        return new Ticket(lostBefore);
    }

    private void ask() {
        List<Ticket> asked = new ArrayList<>();
        while (asked.size() < IDS_IN_A_HEADER && !waiting.isEmpty()) {
            asked.add(waiting.remove());
        }
        HttpUriRequestBase request = question.get();
        request.setHeader(HEADER, asked.stream().map(ticket -> ticket.id).collect(Collectors.joining(",")));
        try (Reply reply = new Reply(http, request, Reply.within(QUESTION_TIMEOUT))) {
            if (reply.send() == HttpStatus.SC_OK) {
                note(asked, Servers.readJson(reply));
            }
        } catch (IOException noAnswer) {
            http.closeIdle();
        } finally {
            asked.forEach(ticket -> ticket.queued.set(false));
            askedNanos = System.nanoTime();
            asking.set(false);
        }
    }

    private static void note(List<Ticket> asked, JsonNode answer) {
        if (answer.path("running").isArray()) {
            Set<String> running = new HashSet<>();
            answer.path("running").forEach(id -> running.add(id.asText()));
            asked.forEach(ticket -> ticket.note(
                    running.contains(ticket.id), answer.path("silent_server").asBoolean()));
        }
    }
}
