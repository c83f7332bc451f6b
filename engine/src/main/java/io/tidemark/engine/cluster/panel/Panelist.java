package io.tidemark.engine.cluster.panel;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.Lifetime;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.rpc.Message;
import io.tidemark.engine.rpc.Result;
import io.tidemark.timeline.log.Smile;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A node's answers to the panel's messages. It notes what it is told whether or not it knows that it has a seat. One that
 * trusts no clock answers no roll call, so nobody seats it. */
public final class Panelist implements AutoCloseable {
    private static final int MOST_TABLES = 100_000;

    private final Scheduler scheduler;
    private final Lifetime lifetime;
    private final boolean trustsClocks;
    private final SeatLease lease;
    private final OwnSlots ownSlots = new OwnSlots();
    private final Map<String, Long> announced = new HashMap<>();
    private String life;
    private long sealedThrough;

    public Panelist(NodeContext node) {
        trustsClocks = node.trustsClocks();
        scheduler = node.scheduler();
        lifetime = new Lifetime(scheduler);
        lease = new SeatLease(new PanelRecords(node.store(), scheduler), scheduler, lifetime, this::seal);
        life = Panel.Seat.newLife(scheduler);
    }

    /** For a node that is no server. */
    public byte[] handle(byte[] message) {
        return Smile.write(Result.of(() -> {
            if (Smile.read(message, Message.class) instanceof Message.ToPanelist question) {
                return answer(question);
            }
            throw ErrorCode.UNAVAILABLE.error("This node is no server");
        }));
    }

    public synchronized Message.Roll answer(Message.ToPanelist message) {
        switch (message) {
            case Message.Announce news -> note(news);
            case Message.Seal seal -> seal(seal.generation());
            case Message.RollCall call -> {
                if (!trustsClocks) {
                    throw ErrorCode.UNAVAILABLE.error("This node runs without --trust-clocks");
                }
                return new Message.Roll(
                        life,
                        call.generation() <= sealedThrough,
                        call.seated() && lease.holds(call.generation()),
                        call.tables().stream()
                                .map(asked -> ownSlots.endOf(asked, announced.getOrDefault(asked.tableId(), 0L)))
                                .toList());
            }
        }
        return new Message.Roll(life, false, false, List.of());
    }

    synchronized String life() {
        return life;
    }

    OwnSlots ownSlots() {
        return ownSlots;
    }

    private void note(Message.Announce news) {
        // To forget is safe only as a restart is, under another name.
        if (announced.size() >= MOST_TABLES) {
            announced.clear();
            life = Panel.Seat.newLife(scheduler);
        }
        announced.merge(news.tableId(), news.slot(), Math::max);
    }

    private synchronized void seal(long generation) {
        sealedThrough = Math.max(sealedThrough, generation);
    }

    @Override
    public void close() {
        lifetime.end();
    }
}
