package io.tidemark.engine.cluster.server;

import io.tidemark.core.CacheKey;
import io.tidemark.core.Envelope;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.MissingObjectException;
import io.tidemark.engine.Storage;
import io.tidemark.engine.commit.Commit;
import io.tidemark.engine.receipts.PastRequests;
import io.tidemark.format.key.KeyDigest;
import io.tidemark.format.part.TablePaths;
import io.tidemark.store.ObjectInfo;
import io.tidemark.timeline.change.Committed;
import io.tidemark.timeline.log.Smile;
import io.tidemark.timeline.state.Ledger;
import io.tidemark.timeline.state.Receipts;
import io.tidemark.timeline.state.TableState;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.pcollections.TreePMap;

/**
 * The request ids of a dropped table, which outlive it by a day or two. A commit of files names no table, so a late copy of one could
 * add or replace rows in the next table of the name.
 *
 * <pre>catalog/@requests/NAME/ID-INSTANT-MILLIS = envelope("TMFR", 1, smile(ledger)), kept at least until that time
 * catalog/@requests/NAME/ID-DIGEST.verdict-MILLIS = envelope("TMFV", 1, 1 if the table of this id lets that request in, else 0)</pre>
 */
record ForerunnerRequests(Storage node) {
    private static final String FOLDER = "catalog/@requests/";
    private static final Envelope FORMAT = new Envelope("TMFR", 1);
    private static final Envelope VERDICT_FORMAT = new Envelope("TMFV", 1);
    private static final String VERDICT = ".verdict-";

    private static final Duration KEPT = Duration.ofDays(1);

    private record Saved(String location, Ledger ledger, int bytes) {}

    private record Key(TablePaths origin) implements CacheKey {}

    /** Call it before the drop, since a new table may follow at once, and after it, for the commits in between. */
    void save(TableState table) {
        Ledger ledger = table.ledger();
        String prefix = prefix(table) + table.instant() + "-";
        if (table.following() != null) {
            return;
        }
        List<String> saved = saved(table.name());
        boolean wasOfferedFiles = !ledger.takenIn().buckets().isEmpty()
                || !ledger.runs().isEmpty()
                || saved.contains(noteOfRejection(table));
        if (wasOfferedFiles && saved.stream().noneMatch(location -> location.startsWith(prefix))) {
            Ledger requests = new Ledger(
                    new PastRequests(node, table).knowingAll().recent(),
                    new Receipts(TreePMap.empty()),
                    ledger.voidBefore(),
                    TreePMap.empty(),
                    ledger.writers());
            long until = node.scheduler().nowMillis() + KEPT.toMillis();
            node.store().putIfAbsent(prefix + until, FORMAT.seal(Smile.write(requests)));
        }
    }

    /** Makes the table's requests outlive it, though it may never take a file. */
    void noteRejection(TableState table) {
        node.store().putIfAbsent(noteOfRejection(table), VERDICT_FORMAT.seal(new byte[] {0}));
    }

    /** Earlier releases pass over what is named as a verdict. */
    private static String noteOfRejection(TableState table) {
        return prefix(table) + "rejected" + VERDICT + 0;
    }

    boolean wasRejectedBefore(TableState table, Commit commit) {
        return before(table).stream()
                .anyMatch(saved -> commit.wasRejectedIn(saved.ledger())
                        && node.store().stat(saved.location()).isPresent());
    }

    /**
     * Returns false while they must stay.
     *
     * @param keptFor running time, in which no wall clock has a say
     */
    boolean forgetIfOld(TableState dropped, Supplier<Duration> keptFor) {
        List<String> all = saved(dropped.name());
        Predicate<String> isOwn = location -> location.startsWith(prefix(dropped)) && !location.contains(VERDICT);
        Set<Long> stamps =
                all.stream().filter(isOwn).map(ForerunnerRequests::until).collect(Collectors.toSet());
        if (stamps.isEmpty()) {
            return true;
        }
        if (keptFor.get().compareTo(KEPT) < 0) {
            return false;
        }
        node.store()
                .delete(all.stream()
                        .filter(isOwn.or(location -> location.equals(noteOfRejection(dropped))
                                || (location.contains(VERDICT) && stamps.contains(until(location)))))
                        .toList());
        return true;
    }

    /** A job that loads the new table as it did the old one passes: it writes first, or has reused another id already. */
    void refuseLateCopy(HostedTable table, String requestId) {
        List<Saved> earlier = before(table.known());
        OptionalLong knownUntil = earlier.stream()
                .filter(saved -> instantIn(saved.ledger(), requestId).isPresent())
                .filter(saved -> node.store().stat(saved.location()).isPresent())
                .mapToLong(saved -> until(saved.location()))
                .max();
        if (knownUntil.isEmpty()) {
            return;
        }
        TableState now = table.fresh();
        if (new PastRequests(node, now).instantOf(requestId).isEmpty()
                && earlier.stream()
                        .noneMatch(saved -> now.ledger()
                                .recent()
                                .sharesANameWith(saved.ledger().recent()))
                && !letsIn(now, requestId, knownUntil.getAsLong())) {
            throw ErrorCode.INVALID.error(
                    "Invalid request_id '" + requestId + "': a dropped table of this name committed it, so this may be"
                            + " a late copy that would bring old rows back. If it is not, give another id or send Tidemark-Seen.");
        }
    }

    /** A job that reuses its ids has seen its last run's commit, so only a later one can be a copy of this call. */
    void refuseIfCommitted(TableState table, String requestId, String earlierId, long afterInstant) {
        before(table).stream()
                .filter(saved -> saved.location().startsWith(prefix(table.name(), earlierId)))
                .flatMapToLong(saved -> instantIn(saved.ledger(), requestId).stream())
                .filter(instant -> instant > afterInstant)
                .findAny()
                .ifPresent(instant -> {
                    throw ErrorCode.NOT_FOUND.error("The table with id " + earlierId + " committed '" + requestId
                            + "' at instant " + instant + ". It is gone, and another has its name");
                });
    }

    /** The first copy to get here decides for all, or a retry could be refused while that copy loads and then commits. */
    private boolean letsIn(TableState table, String requestId, long untilMillis) {
        byte[] id = requestId.getBytes(StandardCharsets.UTF_8);
        KeyDigest digest = KeyDigest.of(id, 0, id.length);
        String location = prefix(table) + "%016x%016x".formatted(digest.high(), digest.low()) + VERDICT + untilMillis;
        byte verdict = (byte) (Committed.neverWritten(table) ? 1 : 0);
        node.store().putIfAbsent(location, VERDICT_FORMAT.seal(new byte[] {verdict}));
        return VERDICT_FORMAT.open(node.store().get(location), location).get() == 1;
    }

    /** They were saved before this table was made, so they are read once. */
    private List<Saved> before(TableState table) {
        return node.cache()
                .get(
                        new Key(table.paths()),
                        () -> saved(table.name()).stream()
                                .filter(location -> !location.startsWith(prefix(table)))
                                .filter(location -> !location.contains(VERDICT))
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

    private static long until(String location) {
        return Long.parseLong(location.substring(location.lastIndexOf('-') + 1));
    }

    private static String prefix(TableState table) {
        return prefix(table.name(), table.id());
    }

    private static String prefix(String name, String id) {
        return FOLDER + name + "/" + id + "-";
    }

    private static OptionalLong instantIn(Ledger ledger, String requestId) {
        return ledger.judge(new Ledger.Claim(requestId, List.of(), List.of()));
    }
}
