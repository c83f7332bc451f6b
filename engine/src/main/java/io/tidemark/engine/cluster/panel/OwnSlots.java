package io.tidemark.engine.cluster.panel;

import io.tidemark.core.FifoMap;
import io.tidemark.engine.rpc.Message;
import io.tidemark.timeline.log.Head;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** What this server has published as a sequencer, with the newest slots themselves, so that followers need not read them. */
final class OwnSlots {
    private static final int MOST_TABLES = 100_000;
    private static final int MOST_BYTES = 4 << 20;
    private static final int MOST_BYTES_SENT = 256 << 10;
    private static final int BYTES_PER_ENTRY = 128;

    private record Published(long epoch, long slot) {}

    private record Place(String tableId, long slot) {}

    private final FifoMap<String, Published> ends = new FifoMap<>(MOST_TABLES);
    private final FifoMap<Place, byte[]> batches = new FifoMap<>(MOST_BYTES, batch -> batch.length + BYTES_PER_ENTRY);

    synchronized void add(String tableId, Head head, byte[] batch) {
        if (!(ends.get(tableId) instanceof Published later && later.slot > head.slot())) {
            ends.put(tableId, new Published(head.state().leader().epoch(), head.slot()));
        }
        if (batch.length <= MOST_BYTES_SENT) {
            batches.put(new Place(tableId, head.slot()), batch);
        }
    }

    synchronized Message.End endOf(Message.Asked asked, long announced) {
        Published end = Objects.requireNonNullElse(ends.get(asked.tableId()), new Published(0, 0));
        return new Message.End(announced, end.epoch, end.slot, after(asked.tableId(), asked.slot()));
    }

    synchronized List<byte[]> after(String tableId, long slot) {
        List<byte[]> missed = new ArrayList<>();
        int bytes = 0;
        while (bytes < MOST_BYTES_SENT
                && batches.get(new Place(tableId, slot + missed.size() + 1)) instanceof byte[] batch) {
            missed.add(batch);
            bytes += batch.length;
        }
        return missed;
    }
}
