package io.tidemark.engine.lookup;

import io.tidemark.core.CacheKey;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.ReadRoom;
import io.tidemark.core.Scheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.liveness.Readers;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.StoredMaps;
import io.tidemark.format.parquet.read.FileMap;
import io.tidemark.format.schema.Column;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.Index;
import io.tidemark.timeline.state.TableState;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches one table's rows by the maps of their files, and has workers make those that it misses. No read waits for that. */
final class PageMaps {
    private static final Logger LOG = LoggerFactory.getLogger(PageMaps.class);
    private static final Duration PAUSE_FOR_A_FILE_THAT_GOT_NONE = Duration.ofHours(1);
    private static final Duration PAUSE_AFTER_A_FAILURE = Duration.ofSeconds(10);
    private static final int FILES_AT_ONCE_PER_WORKER = 4;
    private static final int REST_PER_LOOK = 4;
    private static final int FILES_PER_TURN = 1024;

    private record TriedKey(ParquetSource origin) implements CacheKey {}

    private final Readers readers;
    private final Scheduler scheduler;
    private final TableSource source;
    private final StoredMaps stored;
    private final MappingAllowance allowance = new MappingAllowance();
    private final AtomicBoolean busy = new AtomicBoolean();

    PageMaps(Readers readers, TableSource source) {
        this.readers = readers;
        this.scheduler = readers.scheduler();
        this.source = source;
        this.stored = readers.parquet().maps();
    }

    @Nullable
    String locationOf(DataFile file) {
        return MapNames.of(source.known(), file);
    }

    List<Object[]> fetch(DataFile file, List<Column> columns, int[] positions, ReadRoom room) {
        String location = locationOf(file);
        List<Object[]> rows = readers.parquet().fetch(file.source(), location, columns, positions, room);
        if (location != null && stored.missed(file.source(), location)) {
            startUnlessBusy(file, location);
        }
        return rows;
    }

    /** Whether this server has a map by which the file's rows are cheap. Otherwise it tries to get one for later. */
    boolean makesCheap(DataFile file) {
        if (!(locationOf(file) instanceof String location)) {
            return false;
        }
        Optional<FileMap> map = stored.cached(file.source(), location);
        if (map.isEmpty()) {
            startUnlessBusy(file, location);
        }
        return map.isPresent() && map.get().isFineFor(file.source().size());
    }

    /** Returns how many of the table's files need no more mapping. The rest cannot be read. */
    long mapAll() {
        TableState state = source.fresh();

        long ready = 0;
        for (long from = 0; from < state.files().nextId(); from += FILES_PER_TURN) {
            List<DataFile> files = state.retainedFiles(from, from + FILES_PER_TURN)
                    .filter(file -> !file.removed())
                    .toList();
            ready += Collections.frequency(
                    scheduler.map(
                            files,
                            FILES_AT_ONCE_PER_WORKER * source.readWorkers().count(),
                            file -> !(locationOf(file) instanceof String location) || make(file, location)),
                    true);
        }
        return ready;
    }

    /** One file at a time, at a bounded rate. The busiest files are the likeliest to be asked for next, so it needs no queue. */
    private void startUnlessBusy(DataFile file, String location) {
        TriedKey tried = new TriedKey(file.source());
        if (busy.get()
                || file.id() >= source.known().files().nextId()
                || (readers.cache().<Long>ifPresent(tried) instanceof Long nanos
                        && scheduler.since(nanos).compareTo(PAUSE_FOR_A_FILE_THAT_GOT_NONE) < 0)
                || source.known().indexes().values().stream().anyMatch(Index::building)
                || source.readWorkers().count() == 0
                || !busy.compareAndSet(false, true)) {
            return;
        }
        // It outlasts the read, so it is no part of that one's request.
        scheduler.after(Duration.ZERO, () -> {
            long startNanos = scheduler.nanoTime();
            Duration pause = PAUSE_AFTER_A_FAILURE;
            try {
                boolean found = stored.reload(file.source(), location);
                boolean made = !found && make(file, location) && stored.reload(file.source(), location);
                if (!found && !made) {
                    readers.cache().put(tried, startNanos, 0);
                }
                pause = made
                        ? allowance.pauseAfter(
                                file.source().size(),
                                source.known().files().live().bytes(),
                                scheduler.nanoTime())
                        : scheduler.since(startNanos).multipliedBy(REST_PER_LOOK);
            } catch (TidemarkException e) {
                LOG.debug("Reads go on without a map of {}", file.source().location(), e);
            } finally {
                scheduler.after(pause, () -> busy.set(false));
            }
        });
    }

    private boolean make(DataFile file, String location) {
        if (!isRetained(file, source::known)) {
            return true;
        }
        try {
            return source.readWorkers().runAsUpkeep(new MapPages(file.source(), location));
        } finally {
            // An erasure or a drop may have come and gone meanwhile.
            if (!isRetained(file, source::fresh)) {
                readers.store().delete(List.of(location));
            }
        }
    }

    private static boolean isRetained(DataFile file, Supplier<TableState> state) {
        try {
            return state.get().retains(file.id());
        } catch (TidemarkException e) {
            if (e.code() != ErrorCode.NOT_FOUND) {
                throw e;
            }
            return false;
        }
    }
}
