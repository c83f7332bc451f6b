package io.tidemark.engine.rpc;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidemark.core.Since;
import io.tidemark.engine.Transport;
import io.tidemark.engine.task.Lane;
import io.tidemark.format.part.KeysRef;
import io.tidemark.format.tail.ComingPart;
import io.tidemark.store.gate.Room;
import io.tidemark.timeline.log.Smile;
import io.tidemark.timeline.log.Vouch;
import io.tidemark.timeline.state.SourceName;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What nodes say to servers. Commands and tasks travel inside, already encoded. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@JsonSubTypes({
    @JsonSubTypes.Type(Message.Forward.class),
    @JsonSubTypes.Type(Message.Ping.class),
    @JsonSubTypes.Type(Message.PingAll.class),
    @JsonSubTypes.Type(Message.AskEnd.class),
    @JsonSubTypes.Type(Message.Wake.class),
    @JsonSubTypes.Type(Message.TryStores.class),
    @JsonSubTypes.Type(Message.TrySource.class),
    @JsonSubTypes.Type(Message.TakeFollowed.class),
    @JsonSubTypes.Type(Message.AskHashes.class),
    @JsonSubTypes.Type(Message.AskParts.class),
    @JsonSubTypes.Type(Message.RollCall.class),
    @JsonSubTypes.Type(Message.Announce.class),
    @JsonSubTypes.Type(Message.Seal.class),
    @JsonSubTypes.Type(Message.Poll.class),
    @JsonSubTypes.Type(Message.Report.class),
    @JsonSubTypes.Type(Message.RanOutOfMemory.class),
    @JsonSubTypes.Type(Message.Stopping.class)
})
public sealed interface Message {
    /** Runs a command if the receiver is the table's sequencer. */
    record Forward(String tableId, byte[] command, @Nullable String caller) implements Message {
        /** So much of a message has the name of its kind, in every release. */
        public static final int HEAD_BYTES = 20;

        public static boolean begins(byte[] head) {
            return new String(head, StandardCharsets.ISO_8859_1).contains(Forward.class.getSimpleName());
        }
    }

    /** Asks a sequencer whether it is well. The reply is its instant, so followers read the log only when it has grown. */
    record Ping(String tableId) implements Message {}

    /** A {@link Ping} for several tables. The reply is {@link Instants}. */
    record PingAll(List<String> tableIds) implements Message {}

    /** @param byTable of those that the receiver sequences */
    record Instants(Map<String, Long> byTable) {}

    /**
     * Asks a sequencer where its term ends. The reply is {@link Vouched}.
     *
     * @param slot the last that the caller has
     */
    @Since(6)
    record AskEnd(String tableId, long slot) implements Message {}

    @Since(6)
    record Vouched(Vouch vouch) {}

    /** Asks the home of a sleeping table to become its sequencer. */
    record Wake(String tableId) implements Message {}

    /** Asks whether the receiver could take over from a server that these stores of the layout are failing. */
    record TryStores(List<Integer> stores) implements Message {}

    /** Asks whether the receiver could take over from a sequencer that cannot reach this source. */
    @Since(TrySource.FEATURE_LEVEL)
    record TrySource(SourceName source) implements Message {
        public static final int FEATURE_LEVEL = 6;
    }

    /** Asks the receiver to end that term, if it still reaches the source. The reply says whether it has. */
    @Since(TrySource.FEATURE_LEVEL)
    record TakeFollowed(String tableId, long epoch, SourceName source) implements Message {}

    /** Asks a sequencer for the hashes of new commits. The reply is {@link Hashes}. */
    record AskHashes(List<KeysRef> keySets) implements Message {}

    record Hashes(List<byte[]> sections) {}

    /** Waits for the parts that a sequencer is about to commit. The reply is {@link ComingPart.Some}. */
    record AskParts(String tableId, long after) implements Message {}

    /** Workers answer these too. The reply is a {@link Roll}. */
    sealed interface ToPanelist extends Message {}

    /**
     * Asks what the receiver knows of these logs.
     *
     * @param seated reads depend on the receiver's seat in the panel of this generation
     */
    record RollCall(long generation, boolean seated, List<Asked> tables) implements ToPanelist {}

    /** @param slot the last that the caller has */
    record Asked(String tableId, long slot) {}

    /** Says that a log has come this far. */
    record Announce(String tableId, long slot) implements ToPanelist {}

    /** Ends the panel of this generation. */
    record Seal(long generation) implements ToPanelist {}

    /**
     * @param life names the process that answers
     * @param leased it has lately found the panel to be the store's latest
     */
    record Roll(String life, boolean sealed, boolean leased, List<End> ends) {}

    /**
     * @param announced the highest slot that it was told of
     * @param epoch of its last term as the table's sequencer, or zero
     * @param published that term's last slot
     * @param batches those after the caller's slot, as far as it has them
     */
    record End(long announced, long epoch, long published, List<byte[]> batches) {}

    /**
     * A worker's heartbeat and request for tasks. The reply is {@link Assignments}.
     *
     * @param sequence exposes a poll that was overtaken by a later one
     * @param slots those that other servers' tasks leave free
     * @param running this server's tasks that it has received and not yet reported
     * @param url where other workers can ask it for its pieces, if they can
     */
    record Poll(
            String worker,
            long sequence,
            int slots,
            Set<Long> running,
            @Nullable String url) implements Message {
        /** It gives back whatever tasks the worker still has. */
        public static Poll last(String worker) {
            return new Poll(worker, Long.MAX_VALUE, 0, Set.of(), null);
        }

        public boolean isLast() {
            return sequence == Long.MAX_VALUE;
        }
    }

    record Report(String worker, long task, Result result) implements Message {}

    /**
     * Tells of an earlier worker on the sender's machine. The reply says whether a task that it had of the receiver's is still open.
     *
     * @param counts no other server has such a task
     */
    @Since(7)
    record RanOutOfMemory(String worker, boolean counts) implements Message {}

    /** The worker was asked to stop, so its silence is no fault of its tasks. The reply says whether one of them is still wanted. */
    record Stopping(String worker) implements Message {}

    /**
     * @param upkeepIsBehind its requests then get more places, as no limit may let a tail grow for good
     * @param standstillNanos how long to wait for writes in flight, unless a later reply says otherwise
     * @param rooms at the endpoints that need a limit
     * @param peers the URLs of the workers that are polling, if they have changed
     */
    @JsonIgnoreProperties("commitsPerSecond")
    record Assignments(
            List<Assignment> tasks,

            boolean upkeepIsBehind,
            long standstillNanos,
            @Nullable Map<String, Room> rooms,
            @Since(6) @Nullable List<String> peers) {
        public Assignments(
                List<Assignment> tasks,
                boolean upkeepIsBehind,
                long standstillNanos,
                @Nullable Map<String, Room> rooms) {
            this(tasks, upkeepIsBehind, standstillNanos, rooms, null);
        }

        /** @param level the one that all nodes can read */
        public Assignments with(Map<String, Room> known, int level) {
            return new Assignments(tasks, upkeepIsBehind, standstillNanos, known, level < 6 ? null : peers);
        }
    }

    record Assignment(long id, Lane lane, byte[] task) {}

    default <R> R send(Transport transport, String url, Duration timeout, Class<R> replyType) {
        return Result.decode(transport.call(url, Smile.write(this), timeout), Result.class)
                .get(replyType);
    }
}
