package io.tidemark.engine.plan;

import io.tidemark.core.CacheKey;
import io.tidemark.core.Envelope;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.job.Groups;
import io.tidemark.engine.lookup.ReadWorkers;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.schema.Column;
import io.tidemark.store.OwnObject;
import io.tidemark.timeline.log.Smile;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.TableState;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Knows which files' bounds are true, for one plan. Ours are. Stock writers have given false ones, so another's count only once
 * the column has been read. An own table stores those findings for every server, by block of file ids, and with no values.
 */
final class ConfirmedBounds {
    private static final Logger LOG = LoggerFactory.getLogger(ConfirmedBounds.class);
    private static final Envelope ENVELOPE = new Envelope("TMCB", 1);

    /** A client waits for the plan. The files that are left stay in it, and the next plan goes on with them. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private static final int PARALLEL_BLOCKS = 32;
    private static final int FILES_PER_TASK = 16;
    private static final long ROWS_PER_TASK = 1 << 25;
    private static final int BYTES_PER_FINDING = 64;

    private record BlockKey(OwnObject origin) implements CacheKey {}

    /**
     * @param location of its stored findings
     * @param growing commits still add files to it
     * @param open those of the wanted files that have no finding
     */
    private record Block(String location, boolean growing, Map<Long, Boolean> findings, List<DataFile> open) {}

    private final NodeContext context;
    private final ReadWorkers workers;
    private final TableState state;
    private final long begunNanos;

    ConfirmedBounds(TableReader reader, TableState state) {
        this.context = reader.context();
        this.workers = reader.source().readWorkers();
        this.state = state;
        this.begunNanos = context.scheduler().nanoTime();
    }

    /** @param mayRead the field, in the files that nobody has examined yet */
    Set<Long> trueAmong(Collection<Long> files, Column field, boolean mayRead) {
        Map<Long, Boolean> found = of(files, field, mayRead);
        found.values().removeIf(areTrue -> !areTrue);
        return found.keySet();
    }

    Set<Long> falseAmong(Collection<Long> files, Column field) {
        Map<Long, Boolean> found = of(files, field, true);
        found.values().removeIf(areTrue -> areTrue);
        return found.keySet();
    }

    /** By id, whether the field's bounds in each file are true. A file is left out if that is not known. */
    private Map<Long, Boolean> of(Collection<Long> files, Column field, boolean mayRead) {
        Map<Long, Boolean> found = new TreeMap<>();
        Map<Long, List<DataFile>> foreign = new TreeMap<>();
        for (long id : files) {
            DataFile file = Objects.requireNonNull(state.file(id));
            if (!isForeign(file) || file.source().binding().constants().containsKey(field.id())) {
                found.put(id, true);
            } else if (ConfirmBounds.remembered(context, file.source(), field) instanceof Boolean areTrue) {
                found.put(id, areTrue);
            } else {
                foreign.computeIfAbsent(id / context.settings().boundsFiles(), _ -> new ArrayList<>())
                        .add(file);
            }
        }
        if (state.following() != null) {
            // A file's columns may be bound anew, and a plan asks only about those that an index has found.
            found.putAll(
                    mayRead
                            ? read(
                                    foreign.values().stream()
                                            .flatMap(List::stream)
                                            .toList(),
                                    field)
                            : Map.of());
            return found;
        }
        List<Block> blocks = context.scheduler()
                .map(
                        List.copyOf(foreign.entrySet()),
                        PARALLEL_BLOCKS,
                        wanted -> open(wanted.getKey(), wanted.getValue(), field, mayRead));
        if (mayRead) {
            found.putAll(
                    read(blocks.stream().flatMap(block -> block.open.stream()).toList(), field));
            context.scheduler().map(blocks, PARALLEL_BLOCKS, block -> store(block, found));
        }
        Set<Long> wanted = Set.copyOf(files);
        blocks.forEach(block -> block.findings.forEach((id, areTrue) -> {
            if (wanted.contains(id)) {
                found.put(id, areTrue);
            }
        }));
        return found;
    }

    private static boolean isForeign(DataFile file) {
        return file.source().outsideStore() || OddValues.isForeign(file.source());
    }

    /** @param latest another server may have found more than this one has kept */
    private Block open(long block, List<DataFile> wanted, Column field, boolean latest) {
        long size = context.settings().boundsFiles();
        List<DataFile> files =
                state.files().between(block * size, (block + 1) * size).toList();
        // So the name outlasts later commits of our own files.
        List<DataFile> span = files.reversed().stream()
                .dropWhile(file -> !isForeign(file))
                .toList()
                .reversed();
        String location = PlanObjects.confirmations(state, span, field);
        BlockKey key = new BlockKey(new OwnObject(location));
        Map<Long, Boolean> kept = context.cache().ifPresent(key);
        Map<Long, Boolean> findings =
                kept == null || (latest && !without(wanted, kept).isEmpty()) ? keep(location, load(location)) : kept;
        return new Block(location, state.files().nextId() < (block + 1) * size, findings, without(wanted, findings));
    }

    private static List<DataFile> without(List<DataFile> files, Map<Long, Boolean> findings) {
        return files.stream().filter(file -> !findings.containsKey(file.id())).toList();
    }

    private Map<Long, Boolean> keep(String location, Map<Long, Boolean> findings) {
        context.cache()
                .put(new BlockKey(new OwnObject(location)), findings, (long) BYTES_PER_FINDING * findings.size());
        return findings;
    }

    static Map<Long, Boolean> decode(byte[] stored, String location) {
        ByteBuffer body = ENVELOPE.open(stored, location);
        byte[] bytes = new byte[body.remaining()];
        body.get(bytes);
        return Smile.read(bytes, ConfirmBounds.Findings.class).areTrue();
    }

    private Map<Long, Boolean> load(String location) {
        try {
            return decode(context.store().get(location), location);
        } catch (TidemarkException absentOrDamaged) {
            return Map.of();
        }
    }

    /** Returns whether it has. Of two servers' puts the later stays, and what is lost is found again. */
    private boolean store(Block block, Map<Long, Boolean> found) {
        List<DataFile> read =
                block.open.stream().filter(file -> found.containsKey(file.id())).toList();
        if (read.isEmpty()) {
            return false;
        }
        Map<Long, Boolean> all = new TreeMap<>(block.findings);
        read.forEach(file -> all.put(file.id(), Objects.requireNonNull(found.get(file.id()))));
        keep(block.location, all);
        // Each append of an Iceberg client would leave an object.
        if (block.growing && read.stream().noneMatch(file -> file.source().outsideStore())) {
            return false;
        }
        try {
            context.store().put(block.location, ENVELOPE.seal(Smile.write(new ConfirmBounds.Findings(all))));
            return true;
        } catch (TidemarkException e) {
            LOG.debug("Cannot store {}, so other servers will read the column again", block.location, e);
            return false;
        }
    }

    /** In rounds of a task for each worker. The server runs one at a time. */
    private Map<Long, Boolean> read(List<DataFile> files, Column field) {
        List<List<DataFile>> tasks = Groups.ofRows(files, ROWS_PER_TASK, FILES_PER_TASK);
        int helpers = tasks.size() > 1 && state.header().level() >= ConfirmBounds.LEVEL
                ? Math.min(workers.count(), PARALLEL_BLOCKS)
                : 0;
        List<List<ConfirmBounds>> rounds = tasks.stream()
                .map(some -> new ConfirmBounds(sourcesOf(some), field))
                .gather(Gatherers.windowFixed(Math.max(1, helpers)))
                .toList();
        Map<Long, Boolean> found = new TreeMap<>();
        for (List<ConfirmBounds> round : rounds) {
            List<Optional<ConfirmBounds.Findings>> ofWorkers = context.scheduler()
                    .map(
                            IntStream.range(0, round.size()).boxed().toList(),
                            round.size(),
                            i -> helpers > 0 && hasTime() ? workers.tryRun(round.get(i), i) : Optional.empty());
            for (int i = 0; i < round.size(); i++) {
                if (ofWorkers.get(i).isPresent()) {
                    found.putAll(ofWorkers.get(i).orElseThrow().areTrue());
                } else if (hasTime()) {
                    found.putAll(round.get(i).run(context).areTrue());
                }
            }
        }
        return found;
    }

    private boolean hasTime() {
        return context.scheduler().nanoTime() - begunNanos < PATIENCE.toNanos();
    }

    private static Map<Long, ParquetSource> sourcesOf(List<DataFile> files) {
        return new TreeMap<>(files.stream().collect(Collectors.toMap(DataFile::id, DataFile::source)));
    }
}
