package io.tidemark.node.plan;

import io.tidemark.core.Envelope;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Storage;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.ObjectInfo;
import io.tidemark.timeline.log.LiveNames;
import io.tidemark.timeline.log.TableLog;
import io.tidemark.timeline.log.Timeline;
import io.tidemark.timeline.state.TableState;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the tables that follow a source with one listing, of {@code catalog/@sources/KEY/NAME@TABLE}. An entry is only a hint.
 * Those that an earlier release or a crash has left out, or a drop has left behind, are mended after a search that finds none.
 */
public final class SourceDirectory {
    private static final Logger LOG = LoggerFactory.getLogger(SourceDirectory.class);
    private static final String FOLDER = "catalog/@sources/";
    private static final byte[] EMPTY = new Envelope("TMSD", 1).seal(new byte[0]);
    private static final Duration GAP_OF_MENDING = Duration.ofMinutes(10);

    private final Storage context;
    private final Server server;
    private final ImportPolicy allowed;
    private @Nullable CompletableFuture<?> mending;
    private long mendedNanos;

    public SourceDirectory(Storage context, Server server, ImportPolicy allowed) {
        this.context = context;
        this.server = server;
        this.allowed = allowed;
    }

    public void enter(TableState table) {
        try {
            context.store()
                    .putIfAbsent(folderOf(SourceId.keyOf(table, allowed)) + table.name() + "@" + table.id(), EMPTY);
        } catch (TidemarkException e) {
            LOG.warn("Engines may not find table {} for some minutes: {}", table.name(), e.getMessage());
        }
    }

    ImportPolicy allowed() {
        return allowed;
    }

    /** Those that follow the source or a copy of it, and are seen. */
    List<TableState> tablesOf(SourceId source, Predicate<String> seen) {
        return Stream.concat(open(source).stream(), stored(source).stream())
                .distinct()
                .filter(seen)
                .flatMap(name -> table(name, source).stream())
                .toList();
    }

    /** The names of those that this server has open, with no request. */
    List<String> open(SourceId source) {
        String key = source.key(allowed);
        return server.knownTables().stream()
                .filter(table -> SourceId.keyOf(table, allowed).equals(key))
                .map(TableState::name)
                .toList();
    }

    List<String> stored(SourceId source) {
        List<String> names = entriesIn(folderOf(source.key(allowed))).keySet().stream()
                .map(LiveNames.Entry::name)
                .toList();
        if (!names.isEmpty()) {
            return names;
        }
        mendIfDue();
        // A table of our own has its id in its location, and gets no entry when it is made.
        String ownId = source.id().replace("-", "");
        return source.delta() || !source.location().contains("/" + ownId)
                ? names
                : new LiveNames(context.store())
                        .entries().stream()
                                .filter(entry -> entry.tableId().equals(ownId))
                                .map(LiveNames.Entry::name)
                                .toList();
    }

    /** The latest state of the table of that name, if it is still one of the source's. */
    Optional<TableState> table(String name, SourceId source) {
        return server.findTable(name)
                .filter(table -> SourceId.keyOf(table, allowed).equals(source.key(allowed)));
    }

    private synchronized void mendIfDue() {
        Scheduler scheduler = context.scheduler();
        if (mending == null || (mending.isDone() && scheduler.since(mendedNanos).compareTo(GAP_OF_MENDING) > 0)) {
            CompletableFuture<Boolean> done = new CompletableFuture<>();
            mending = done;
            mendedNanos = scheduler.nanoTime();
            scheduler.after(Duration.ZERO, () -> {
                try {
                    mend();
                } catch (TidemarkException e) {
                    LOG.warn("Cannot list the sources of tables: {}", e.getMessage());
                } finally {
                    done.complete(true);
                }
            });
        }
    }

    private void mend() {
        // In this order, since a table has its name before its entry.
        Map<LiveNames.Entry, String> surplus = entriesIn(FOLDER);
        for (LiveNames.Entry live : new LiveNames(context.store()).entries()) {
            if (surplus.remove(live) == null) {
                load(live).ifPresent(this::enter);
            }
        }
        if (!surplus.isEmpty()) {
            context.store().delete(List.copyOf(surplus.values()));
        }
    }

    private Optional<TableState> load(LiveNames.Entry live) {
        try {
            return server.knownTables().stream()
                    .filter(table ->
                            table.id().equals(live.tableId()) && table.files().nextId() > 0)
                    .findFirst()
                    .or(() ->
                            Optional.of(new Timeline(new TableLog(context.store(), live.tableId()), context.scheduler())
                                    .known()
                                    .state()));
        } catch (TidemarkException e) {
            LOG.warn("Cannot tell the source of table {}: {}", live.name(), e.getMessage());
            return Optional.empty();
        }
    }

    private Map<LiveNames.Entry, String> entriesIn(String folder) {
        Map<LiveNames.Entry, String> locations = new LinkedHashMap<>();
        for (ObjectInfo object : context.store().list(folder, Integer.MAX_VALUE)) {
            String[] words = object.location()
                    .substring(object.location().lastIndexOf('/') + 1)
                    .split("@", 2);
            if (words.length == 2) {
                locations.put(new LiveNames.Entry(words[0], words[1]), object.location());
            }
        }
        return locations;
    }

    private static String folderOf(String key) {
        return FOLDER + UUID.nameUUIDFromBytes(key.getBytes(StandardCharsets.UTF_8)) + "/";
    }
}
