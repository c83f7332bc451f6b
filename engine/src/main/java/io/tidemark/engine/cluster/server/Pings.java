package io.tidemark.engine.cluster.server;

import io.tidemark.core.Scheduler;
import io.tidemark.engine.Transport;
import io.tidemark.engine.rpc.Message;
import io.tidemark.timeline.state.Leader;
import io.tidemark.timeline.state.Stamp;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Asks each sequencer in one message whether it still leads the tables that are open here. */
final class Pings {
    static final Duration INTERVAL = Duration.ofMillis(200);

    private static final Duration TIMEOUT = Duration.ofMillis(600);

    /** A reply this late is a miss, but shows that a sequencer which still writes can be reached. */
    private static final Duration LATEST_REPLY = Duration.ofSeconds(4);

    private static final int TABLES_FIRST_IN_LINE = 16;
    private static final Duration BETWEEN_TAKEOVERS = Duration.ofMillis(15);
    private static final Duration IN_USE = Duration.ofSeconds(1);

    private record Asked(String id, HostedTable table, Leader leader, long lastEventMillis) {}

    private final Host host;
    private final Scheduler scheduler;
    private final Set<String> awaited = ConcurrentHashMap.newKeySet();

    Pings(Host host) {
        this.host = host;
        this.scheduler = host.node().scheduler();
    }

    /** Waits for no reply. */
    void send(Collection<HostedTable> tables) {

        Map<String, List<Asked>> messages = new LinkedHashMap<>();
        for (HostedTable table : tables) {
            table.takeovers().otherSequencer().ifPresent(leader -> {
                String id = table.known().id();
                messages.computeIfAbsent(leader.url(), _ -> new ArrayList<>())
                        .add(new Asked(
                                id,
                                table,
                                leader,
                                table.known()
                                        .lastStampedBy(Long.MAX_VALUE)
                                        .map(Stamp::timeMillis)
                                        .orElse(0L)));
            });
        }
        messages.forEach((url, asked) -> {
            if (awaited.add(url)) {
                scheduler.start(() -> {
                    host.lifetime().attempt("Pinging " + url, () -> ping(url, asked));
                    awaited.remove(url);
                });
            }
        });
    }

    private void ping(String url, List<Asked> asked) {
        asked.forEach(one -> one.table.takeovers().notePing(one.leader));
        CompletableFuture<Map<String, Long>> reply = scheduler.fork(() -> {
            Map<String, Long> instants = call(url, asked.stream().map(Asked::id).toList());
            asked.stream()
                    .filter(one -> instants.containsKey(one.id))
                    .forEach(one -> one.table.takeovers().noteReply());
            return instants;
        });
        boolean answered = scheduler.awaitDone(reply, TIMEOUT) && !reply.isCompletedExceptionally();
        List<Asked> missed = new ArrayList<>();
        for (Asked one : asked) {
            if (!(answered && reply.resultNow().get(one.id) instanceof Long instant)) {
                missed.add(one);
            } else if (one.table.takeovers().noteVouched(one.leader, instant)) {
                one.table.followSoon();
            }
        }
        lookAfter(missed);
    }

    /** A server's tables are taken over one after another, the busiest first. Those that a request needs do not queue. */
    private static void lookAfter(List<Asked> missed) {
        missed.sort(Comparator.comparingLong(Asked::lastEventMillis).reversed());
        for (int place = 0; place < missed.size(); place++) {
            Asked one = missed.get(place);
            boolean due = one.table.takeovers().noteMiss(one.leader, BETWEEN_TAKEOVERS.multipliedBy(place));
            if (due
                    || place < TABLES_FIRST_IN_LINE
                    || one.table.usage().idleFor().compareTo(IN_USE) < 0) {
                one.table.followSoon();
            }
        }
    }

    private Map<String, Long> call(String url, List<String> ids) {
        Transport transport = host.node().transport();
        return ids.size() == 1
                ? Map.of(
                        ids.getFirst(), new Message.Ping(ids.getFirst()).send(transport, url, LATEST_REPLY, Long.class))
                : new Message.PingAll(ids)
                        .send(transport, url, LATEST_REPLY, Message.Instants.class)
                        .byTable();
    }
}
