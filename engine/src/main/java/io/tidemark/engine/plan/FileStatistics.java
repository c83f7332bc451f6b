package io.tidemark.engine.plan;

import io.tidemark.core.CacheKey;
import io.tidemark.core.Envelope;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.NodeContext;
import io.tidemark.engine.lookup.TableReader;
import io.tidemark.engine.lookup.TableSource;
import io.tidemark.format.key.KeyRange;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.schema.Column;
import io.tidemark.store.OwnObject;
import io.tidemark.timeline.log.Smile;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.TableState;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The least and greatest value of each column, as files' footers give them. The first plan that needs them has workers read the footers of
 * a block of file ids, and stores the result for every server. So neither a commit nor the table's state carries any.
 */
public final class FileStatistics {
    private static final Logger LOG = LoggerFactory.getLogger(FileStatistics.class);
    private static final Envelope ENVELOPE = new Envelope("TMFB", 1);
    private static final int PARALLEL_BLOCKS = 32;
    private static final int BYTES_PER_RANGE = 160;

    private record BlockKey(OwnObject origin, int column) implements CacheKey {}

    private record FileKey(ParquetSource origin, List<Column> columns) implements CacheKey {}

    private final NodeContext context;
    private final TableSource source;
    private final TableState state;
    private final long blockFiles;

    public FileStatistics(TableReader reader, TableState state) {
        this.context = reader.context();
        this.source = reader.source();
        this.state = state;
        this.blockFiles = context.settings().boundsFiles();
    }

    /** Those of the state's files whose footers give the condition that answer, which may be false. Nulls are left aside. */
    public Set<Long> claiming(FileCondition.Rows answer, FileCondition condition, Collection<Long> files) {
        Set<Long> claiming = new TreeSet<>();
        if (!(condition.boundedColumn().orElse(null) instanceof Column column)) {
            return claiming;
        }
        Map<Long, List<Long>> blocks =
                files.stream().collect(Collectors.groupingBy(id -> id / blockFiles, TreeMap::new, Collectors.toList()));
        context.scheduler()
                .map(List.copyOf(blocks.entrySet()), PARALLEL_BLOCKS, block -> {
                    Map<Long, KeyRange> bounds = boundsOf(block.getKey(), column.id());
                    return block.getValue().stream()
                            .filter(id -> condition.byBounds(bounds.get(id), () -> true) == answer)
                            .toList();
                })
                .forEach(claiming::addAll);
        return claiming;
    }

    /** The ids of the files that a stored object tells of, with their bounds or with what confirms those. */
    public static Set<Long> filesIn(byte[] stored, String location) {
        return PlanObjects.isOfConfirmations(location)
                ? ConfirmedBounds.decode(stored, location).keySet()
                : decode(stored, location).keySet();
    }

    /** A stored block's bounds, by file id and column id. */
    private static Map<Long, Map<Integer, KeyRange>> decode(byte[] stored, String location) {
        ByteBuffer body = ENVELOPE.open(stored, location);
        byte[] bytes = new byte[body.remaining()];
        body.get(bytes);
        return Smile.read(bytes, ReadBounds.Bounds.class).ofFiles();
    }

    private Map<Long, KeyRange> boundsOf(long block, int column) {
        long end = (block + 1) * blockFiles;
        List<DataFile> files = state.files().between(block * blockFiles, end).toList();
        if (state.files().nextId() < end) {
            return only(column, ofNewest(files, block));
        }
        String location = PlanObjects.bounds(state, files);
        return context.cache()
                .get(
                        new BlockKey(new OwnObject(location), column),
                        () -> only(column, load(location).orElseGet(() -> readAndStore(files, block, location))),
                        bounds -> (long) BYTES_PER_RANGE * bounds.size());
    }

    /** This block grows with each commit, so its files are kept one by one, and only in memory. */
    private Map<Long, Map<Integer, KeyRange>> ofNewest(List<DataFile> files, long block) {
        Map<Long, Map<Integer, KeyRange>> bounds = new TreeMap<>();
        for (DataFile file : files) {
            Map<Integer, KeyRange> known = context.cache().ifPresent(keyOf(file));
            if (known != null) {
                bounds.put(file.id(), known);
            }
        }
        List<DataFile> missing =
                files.stream().filter(file -> !bounds.containsKey(file.id())).toList();
        bounds.putAll(read(missing, block));
        for (DataFile file : missing) {
            if (bounds.get(file.id()) instanceof Map<Integer, KeyRange> found) {
                context.cache().put(keyOf(file), found, (long) BYTES_PER_RANGE * found.size());
            }
        }
        return bounds;
    }

    private FileKey keyOf(DataFile file) {
        return new FileKey(file.source(), state.schema().columns());
    }

    private Optional<Map<Long, Map<Integer, KeyRange>>> load(String location) {
        try {
            return Optional.of(decode(context.store().get(location), location));
        } catch (TidemarkException absentOrDamaged) {
            return Optional.empty();
        }
    }

    private Map<Long, Map<Integer, KeyRange>> readAndStore(List<DataFile> files, long block, String location) {
        Map<Long, Map<Integer, KeyRange>> bounds = read(files, block);
        try {
            if (bounds.size() == files.size()) {
                context.store().put(location, ENVELOPE.seal(Smile.write(new ReadBounds.Bounds(bounds))));
                PlanObjects.keepIfCurrent(context, source, List.of(location));
            }
        } catch (TidemarkException e) {
            LOG.debug("Cannot store {}, so other servers will read the footers again", location, e);
        }
        return bounds;
    }

    private Map<Long, Map<Integer, KeyRange>> read(List<DataFile> files, long block) {
        Map<Long, ParquetSource> sources = new TreeMap<>();
        files.forEach(file -> sources.put(file.id(), file.source()));
        ReadBounds task = new ReadBounds(sources, state.schema().columns());
        Optional<ReadBounds.Bounds> ofWorker = files.size() < context.settings().spreadPages()
                ? Optional.empty()
                : source.readWorkers().tryRun(task, (int) block);
        return ofWorker.orElseGet(() -> task.run(context)).ofFiles();
    }

    private static Map<Long, KeyRange> only(int column, Map<Long, Map<Integer, KeyRange>> bounds) {
        Map<Long, KeyRange> ranges = new TreeMap<>();
        bounds.forEach((file, columns) -> {
            if (columns.get(column) instanceof KeyRange range) {
                ranges.put(file, range);
            }
        });
        return ranges;
    }
}
