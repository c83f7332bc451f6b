package io.tidemark.node.access;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.receipts.TakenFiles;
import io.tidemark.store.BackupPlace;
import io.tidemark.store.ImportPolicy;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says which files a caller may have Tidemark read: those that are allowed, and belong to no table which is hidden from
 * it. What it cannot attribute, it denies.
 */
public record FileAccess(NodeContext context, Server server, ImportPolicy allowed) {
    private static final Logger LOG = LoggerFactory.getLogger(FileAccess.class);

    /** Each must be loaded to tell whether it has a file. */
    private static final int MOST_HIDDEN_TABLES = 256;

    private static final int PARALLEL_LOADS = 16;

    /** A copy of a store has no mark if other tools made it. */
    private static final Pattern IN_A_STORES_COPY = Pattern.compile("/(tables|incoming)/+[0-9a-f]{32}(/|$)");

    /** For one request. It costs nothing until a file is named. */
    public ImportPolicy of(Principal caller) {
        return caller.seesAllTables() ? allowed : allowed.withVeto(new Veto(this, caller));
    }

    private static final class Veto implements Consumer<String> {
        private final FileAccess access;
        private final Principal caller;
        private final Set<String> passed = ConcurrentHashMap.newKeySet();
        private final Set<String> unmarked = ConcurrentHashMap.newKeySet();
        private @Nullable CompletableFuture<List<Predicate<String>>> owners;

        Veto(FileAccess access, Principal caller) {
            this.access = access;
            this.caller = caller;
        }

        @Override
        public void accept(String location) {
            if (!passed.contains(location)
                    && (IN_A_STORES_COPY.matcher(location).find() || isHidden(location))) {
                throw ErrorCode.FORBIDDEN.error("The request names a file of a table that the token of '"
                        + caller.name() + "' does not hold for");
            }
            passed.add(location);
        }

        private boolean isHidden(String location) {
            try {
                return BackupPlace.possibleMarksAbove(location).anyMatch(this::isThere)
                        || access.context.scheduler().await(owners()).stream().anyMatch(owns -> owns.test(location));
            } catch (TidemarkException e) {
                if (e.code() == ErrorCode.FORBIDDEN) {
                    throw e;
                }
                // Its message may name the table.
                LOG.warn("Cannot tell whose file a request names: {}", e.getMessage());
                throw ErrorCode.UNAVAILABLE.error(
                        "Cannot tell whether the file is another table's. The server's log says why.");
            }
        }

        private boolean isThere(String mark) {
            if (unmarked.contains(mark)) {
                return false;
            }
            boolean there = access.allowed.allows(mark)
                    && access.context.store().stat(mark).isPresent();
            if (!there) {
                unmarked.add(mark);
            }
            return there;
        }

        private synchronized CompletableFuture<List<Predicate<String>>> owners() {
            if (owners == null) {
                owners = access.context.scheduler().fork(() -> access.hiddenFrom(caller));
            }
            return owners;
        }
    }

    private List<Predicate<String>> hiddenFrom(Principal caller) {
        List<String> names =
                server.tableNames().stream().filter(name -> !caller.sees(name)).toList();
        if (names.size() > MOST_HIDDEN_TABLES) {
            throw ErrorCode.FORBIDDEN.error("The token of '" + caller.name()
                    + "' cannot take files in place while more than " + MOST_HIDDEN_TABLES
                    + " tables are hidden from it. Upload them as parts, or use a token for all tables.");
        }
        List<Optional<TableState>> live = context.scheduler().map(names, PARALLEL_LOADS, server::findTable);
        // These come second, so that a table which is being dropped is among the one or the other.
        List<TableState> dropped = server.dropsByName().allKept(name -> !caller.sees(name));
        List<TableState> hidden = Stream.concat(live.stream().flatMap(Optional::stream), dropped.stream())
                .toList();
        return context.scheduler().map(hidden, PARALLEL_LOADS, this::filesOf);
    }

    /** With those that compaction has replaced, and those of a source that it has not followed yet or any more. */
    private Predicate<String> filesOf(TableState table) {
        TakenFiles taken = new TakenFiles(
                context, table, () -> server.reader(table).source().fresh());
        Optional<SourcePlaces> source = Optional.ofNullable(table.following())
                .map(following -> SourcePlaces.of(table, following, context.sources(), allowed));
        return location -> source.filter(places -> places.holds(location)).isPresent()
                || table.retainedLives(location).findAny().isPresent()
                || taken.untaken(List.of(location)).isEmpty();
    }
}
