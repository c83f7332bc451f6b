package io.tidemark.engine.cluster.server;

import io.tidemark.core.CacheKey;
import io.tidemark.core.Envelope;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.MissingObjectException;
import io.tidemark.engine.NodeContext;
import io.tidemark.format.part.TablePaths;
import io.tidemark.store.ObjectInfo;
import io.tidemark.timeline.change.Committed;
import io.tidemark.timeline.log.Smile;
import io.tidemark.timeline.state.Ledger;
import io.tidemark.timeline.state.Receipts;
import io.tidemark.timeline.state.TableState;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.pcollections.TreePMap;

/**
 * The request ids of a dropped table, which outlive it by a day. A commit of files names no table, so a late copy of one could
 * replace rows in the next table of the name.
 *
 * <pre>catalog/@requests/NAME/ID-MILLIS = envelope("TMFR", 1, smile(ledger)), of use until that time</pre>
 */
record ForerunnerRequests(NodeContext node) {
    private static final String FOLDER = "catalog/@requests/";
    private static final Envelope FORMAT = new Envelope("TMFR", 1);

    /** Servers come back to a dropped table for nearly two days. */
    private static final Duration KEPT = Duration.ofDays(1);

    private record Saved(String location, Ledger ledger, int bytes) {}

    private record Key(TablePaths origin) implements CacheKey {}

    /** Call it before the drop. */
    void save(TableState table) {
        Ledger ledger = table.ledger();
        if (table.following() == null && !ledger.takenIn().buckets().isEmpty()) {
            Ledger requests = new Ledger(
                    ledger.recent(),
                    new Receipts(TreePMap.empty()),
                    ledger.voidBefore(),
                    TreePMap.empty(),
                    ledger.writers());
            long until = node.scheduler().nowMillis() + KEPT.toMillis();
            node.store().putIfAbsent(prefix(table) + until, FORMAT.seal(Smile.write(requests)));
        }
    }

    void forgetIfOld(TableState dropped) {
        List<String> old = saved(dropped.name()).stream().filter(this::isOld).toList();
        if (!old.isEmpty()) {
            node.store().delete(old);
        }
    }

    /** A job that loads the new table as it did the old one passes: it writes first, or has reused another id already. */
    void refuseLateCopy(HostedTable table, String requestId) {
        if (!table.known().schema().keyed()) {
            return;
        }
        List<Ledger> earlier = before(table.known()).stream()
                .filter(saved -> !isOld(saved.location()))
                .map(Saved::ledger)
                .toList();
        if (earlier.stream().noneMatch(ledger -> knows(ledger, requestId))) {
            return;
        }
        TableState now = table.fresh();
        if (!Committed.neverWritten(now)
                && earlier.stream().noneMatch(ledger -> now.ledger().recent().sharesANameWith(ledger.recent()))) {
            throw ErrorCode.INVALID.error(
                    "Invalid request_id '" + requestId + "': a dropped table of this name committed it, so this may be"
                            + " a late copy that would replace newer rows. If it is not, give another id or send Tidemark-Seen.");
        }
    }

    /** They were saved before this table was made, so they are read once. */
    private List<Saved> before(TableState table) {
        return node.cache()
                .get(
                        new Key(table.paths()),
                        () -> saved(table.name()).stream()
                                .filter(location -> !location.startsWith(prefix(table)) && !isOld(location))
                                .flatMap(location -> read(location).stream())
                                .toList(),
                        all -> all.stream().mapToLong(Saved::bytes).sum());
    }

    private List<String> saved(String name) {
        return node.store().list(FOLDER + name + "/", Integer.MAX_VALUE).stream()
                .map(ObjectInfo::location)
                .toList();
    }

    private Optional<Saved> read(String location) {
        try {
            ByteBuffer body = FORMAT.open(node.store().get(location), location);
            byte[] bytes = new byte[body.remaining()];
            body.get(bytes);
            return Optional.of(new Saved(location, Smile.read(bytes, Ledger.class), bytes.length));
        } catch (MissingObjectException forgotten) {
            return Optional.empty();
        }
    }

    private boolean isOld(String location) {
        return Long.parseLong(location.substring(location.lastIndexOf('-') + 1))
                <= node.scheduler().nowMillis();
    }

    private static String prefix(TableState table) {
        return FOLDER + table.name() + "/" + table.id() + "-";
    }

    private static boolean knows(Ledger ledger, String requestId) {
        return ledger.judge(new Ledger.Claim(requestId, List.of(), List.of())).isPresent();
    }
}
