package io.tidemark.engine.cluster.panel;

import io.tidemark.core.Scheduler;
import io.tidemark.core.SharedRuns;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.rpc.Message;
import io.tidemark.timeline.log.Vouch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A server's calls to panelists and sequencers. Reads of all tables share one call at a time to each node. */
final class PanelCalls {
    /** A read waits this long for other nodes, which is about what the store's answer would take. */
    static final Duration PATIENCE = Duration.ofMillis(100);

    private static final Duration TIMEOUT = Duration.ofMillis(600);

    /** A node's reply for one table. */
    record Heard(Message.Roll roll, Message.End end) {}

    private record Peer(String url, long generation, boolean seated) {}

    private final NodeContext node;
    private final Scheduler scheduler;
    private final String ownUrl;
    private final Panelist own;
    private final Map<Peer, Line> lines = new ConcurrentHashMap<>();

    PanelCalls(NodeContext node, String ownUrl, Panelist own) {
        this.node = node;
        this.scheduler = node.scheduler();
        this.ownUrl = ownUrl;
        this.own = own;
    }

    Panel.Seat ownSeat() {
        return new Panel.Seat(ownUrl, own.life(), true);
    }

    /** Empty if there is no reply. */
    Optional<Message.Roll> send(String url, Message.ToPanelist message) {
        try {
            return Optional.of(
                    url.equals(ownUrl)
                            ? own.answer(message)
                            : message.send(node.transport(), url, TIMEOUT, Message.Roll.class));
        } catch (TidemarkException away) {
            return Optional.empty();
        }
    }

    /** Empty if there is no reply. */
    Optional<Vouch> askEnd(String url, Message.AskEnd question, Duration timeout) {
        try {
            return url.equals(ownUrl)
                    ? Optional.empty()
                    : Optional.of(question.send(node.transport(), url, timeout, Message.Vouched.class)
                            .vouch());
        } catch (TidemarkException away) {
            return Optional.empty();
        }
    }

    /** Returns as soon as one of the very processes has taken the message, or false once none has. */
    boolean tellOne(List<Panel.Seat> seats, Message.ToPanelist message) {
        Predicate<Panel.Seat> takes = seat -> send(seat.url(), message)
                .filter(roll -> roll.life().equals(seat.life()))
                .isPresent();
        if (seats.stream().filter(seat -> seat.url().equals(ownUrl)).anyMatch(takes)) {
            return true;
        }
        CompletableFuture<Boolean> told = new CompletableFuture<>();
        AtomicInteger left = new AtomicInteger(seats.size());
        for (Panel.Seat seat : seats) {
            var unused = scheduler.fork(() -> takes.test(seat)).whenComplete((taken, failure) -> {
                boolean took = failure == null && taken;
                if (took || left.decrementAndGet() == 0) {
                    told.complete(took);
                }
            });
        }
        return !seats.isEmpty() && scheduler.await(told);
    }

    /** The reply to a call that begins after this one. It is empty at once while the node is silent. */
    CompletableFuture<Optional<Heard>> ask(String url, long generation, boolean seated, Message.Asked table) {
        if (url.equals(ownUrl)) {
            Message.Roll roll = own.answer(new Message.RollCall(generation, seated, List.of(table)));
            return CompletableFuture.completedFuture(
                    Optional.of(new Heard(roll, roll.ends().getFirst())));
        }
        return lines.computeIfAbsent(new Peer(url, generation, seated), Line::new)
                .ask(table);
    }

    void forgetBefore(long generation) {
        lines.keySet().removeIf(peer -> peer.generation < generation);
    }

    private final class Line {
        private record Question(Message.Asked table, CompletableFuture<Optional<Heard>> reply) {}

        private final Peer peer;
        private final SharedRuns<Boolean> calls = new SharedRuns<>(scheduler, this::call);
        private List<Question> waiting = new ArrayList<>();
        /** When the first call after the last reply began. */
        private volatile @Nullable Long unansweredNanos;

        Line(Peer peer) {
            this.peer = peer;
        }

        CompletableFuture<Optional<Heard>> ask(Message.Asked table) {
            Question question = new Question(table, new CompletableFuture<>());
            if (unansweredNanos instanceof Long since && scheduler.since(since).compareTo(PATIENCE) >= 0) {
                question.reply.complete(Optional.empty());
            } else {
                synchronized (this) {
                    waiting.add(question);
                }
            }
            var unused = calls.next();
            return question.reply;
        }

        private boolean call() {
            List<Question> questions;
            synchronized (this) {
                questions = waiting;
                waiting = new ArrayList<>();
            }
            if (unansweredNanos == null) {
                unansweredNanos = scheduler.nanoTime();
            }
            List<Message.Asked> tables = questions.stream().map(Question::table).toList();
            Optional<Message.Roll> reply = send(peer.url, new Message.RollCall(peer.generation, peer.seated, tables));
            if (reply.isPresent()) {
                unansweredNanos = null;
            }
            IntStream.range(0, questions.size())
                    .forEach(i -> questions
                            .get(i)
                            .reply
                            .complete(reply.map(
                                    roll -> new Heard(roll, roll.ends().get(i)))));
            return true;
        }
    }
}
