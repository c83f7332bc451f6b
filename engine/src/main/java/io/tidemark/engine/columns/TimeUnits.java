package io.tidemark.engine.columns;

import io.tidemark.core.CacheKey;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Storage;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.TimesOfDay;
import io.tidemark.format.schema.Column;
import io.tidemark.timeline.state.DataFile;
import io.tidemark.timeline.state.FileTrait;
import io.tidemark.timeline.state.HeaderNote;
import io.tidemark.timeline.state.TableState;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The units of one table's times of day. Release 0.1.0 took such a time as the number in its file, and index entries
 * hold that number, so it cannot be converted now. Later releases make it microseconds. A column that holds several
 * units is refused to readers, and one that holds another unit takes no more times.
 */
public final class TimeUnits {
    /** Followed by a unit and a field, it names the instant from which the table has had such values. */
    public static final String PREFIX = "tidemark.time-unit.";

    /** With the value "true", the owner says that the plain numbers of earlier releases are in the imported files' unit. */
    public static final String CONFIRMED = "tidemark.times-confirmed";

    /** The unit of numbers that a release before 0.4.0 wrote. It may have made them from times of any unit. */
    private static final String UNKNOWN = "unknown";

    private static final int PARALLEL_READS = 32;
    private static final int CACHED_BYTES = 256;

    /** Spares a large table that has no times the reading of all its footers. */
    private static final int FILES_SAMPLED = 64;

    private record Key(ParquetSource origin) implements CacheKey {}

    private record Use(String field, String unit) {
        String property() {
            return PREFIX + unit + "." + field;
        }
    }

    /** What the files below an id hold, and since which instant. */
    private record Survey(long nextFileId, Map<Use, Long> since) {}

    private final Storage context;
    private volatile @Nullable Survey known;

    public TimeUnits(Storage context) {
        this.context = context;
    }

    /** Throws if one of the columns, or the record key, holds several units at that instant. */
    public void checkRead(TableState table, long instant, Stream<Column> columns) {
        mixture(table, instant, columns).ifPresent(why -> {
            throw ErrorCode.INVALID.error(why);
        });
    }

    /** Why {@link #checkRead} would throw. */
    public Optional<String> mixture(TableState table, long instant, Stream<Column> columns) {
        if (known instanceof Survey survey && survey.since.isEmpty()) {
            return Optional.empty();
        }
        Set<String> fields = TimesOfDay.possibleFields(Stream.concat(
                        columns.map(column ->
                                column.path() == null ? column : table.schema().column(column.rootId())),
                        table.schema().keyColumns().stream())
                .toList());
        if (fields.isEmpty()) {
            return Optional.empty();
        }
        Map<String, String> units = new HashMap<>();
        Set<String> doubted = new TreeSet<>();
        for (Map.Entry<Use, Long> since : uses(table).entrySet()) {
            Use use = since.getKey();
            if (since.getValue() <= instant && fields.contains(use.field) && use.unit.equals(UNKNOWN)) {
                doubted.add(use.field);
            } else if (since.getValue() <= instant
                    && fields.contains(use.field)
                    && units.putIfAbsent(use.field, use.unit) instanceof String other) {
                // The rows of one unit may all be replaced by the next read.
                known = null;
                return Optional.of(
                        "Cannot read '" + use.field + "' of table '" + table.name()
                                + "': some of its times of day count " + other + " and others " + use.unit
                                + ", since release 0.1.0 kept each file's unit. Import the files into a new table, or write those rows again and run `tidemark compact`.");
            }
        }
        doubted.retainAll(units.keySet());
        if (doubted.isEmpty() || "true".equals(table.header().properties().get(CONFIRMED))) {
            return Optional.empty();
        }
        known = null;
        String field = doubted.iterator().next();
        return Optional.of(
                "Cannot read '" + field + "' of table '" + table.name()
                        + "': release 0.1.0 imported times of day that count " + units.get(field)
                        + ", and a release before 0.4.0 wrote other rows, whose times may count another unit. If they all count "
                        + units.get(field) + ", set the table's property `" + CONFIRMED
                        + "` to true through the Iceberg catalog. Otherwise write those rows again and run `tidemark compact`.");
    }

    /** Throws if new times in these fields, which become microseconds, would join others of another unit. */
    public void checkAdded(TableState table, String source, Collection<String> fields) {
        if (fields.isEmpty()) {
            return;
        }
        for (Use use : uses(table).keySet()) {
            if (isOdd(use) && fields.contains(use.field)) {
                throw ErrorCode.INVALID.error("Cannot use " + source + ": its times of day in '" + use.field
                        + "' would count microseconds, and those that release 0.1.0 imported count " + use.unit
                        + ". Import all the files into a new table, or write these times as plain numbers of "
                        + use.unit + ".");
            }
        }
    }

    /** The properties that must be set before these files are rewritten, which leaves only their numbers. */
    public Map<String, String> notesFor(TableState table, List<DataFile> inputs) {
        List<DataFile> foreign = inputs.stream().filter(TimeUnits::mayHoldTimes).toList();
        boolean unchecked = inputs.stream().anyMatch(file -> isUnchecked(table, file));
        Map<Use, Long> noted = noted(table);
        Map<String, String> notes = new TreeMap<>();
        if ((unchecked || !foreign.isEmpty())
                && (!noted.isEmpty()
                        || table.retainedFiles(FileTrait.OF_FIRST_REVISION).anyMatch(TimeUnits::isOld))) {
            Map<Use, Long> found = read(table, foreign);
            if (unchecked) {
                join(found, unknownAmong(table, inputs.stream(), uses(table).keySet()));
            }
            found.forEach((use, since) -> {
                if (since < noted.getOrDefault(use, Long.MAX_VALUE)) {
                    notes.put(use.property(), since.toString());
                }
            });
        }
        return notes;
    }

    /** Empty if all are microseconds, which no later file can change. */
    private Map<Use, Long> uses(TableState table) {
        Survey before = known;
        if (before != null
                && (before.since.isEmpty() || before.nextFileId >= table.files().nextId())) {
            return before.since;
        }
        // A file may have been rewritten and have expired since the last look.
        Map<Use, Long> since = noted(table);
        join(since, before == null ? ofOldFiles(table) : before.since);
        if (since.keySet().stream().anyMatch(TimeUnits::isOdd)) {
            List<DataFile> later = table.retainedFiles(before == null ? 0 : before.nextFileId, Long.MAX_VALUE)
                    .filter(file -> mayHoldTimes(file) && !isOld(file))
                    .toList();
            join(since, read(table, later));
            join(
                    since,
                    unknownAmong(
                            table,
                            table.retainedFiles(before == null ? 0 : before.nextFileId, Long.MAX_VALUE),
                            since.keySet()));
        } else {
            since.clear();
        }
        known = new Survey(table.files().nextId(), since);
        return since;
    }

    /** Beside microseconds there is no doubt, since that is what any later release made of a time. */
    private static Map<Use, Long> unknownAmong(TableState table, Stream<DataFile> files, Set<Use> others) {
        Map<Use, Long> since = new HashMap<>();
        files.filter(file -> isUnchecked(table, file))
                .mapToLong(DataFile::addedAt)
                .min()
                .ifPresent(first -> others.stream()
                        .filter(TimeUnits::isOdd)
                        .forEach(odd -> since.put(new Use(odd.field, UNKNOWN), first)));
        return since;
    }

    /** Whether a release that let uploads mix units may have written it. None ran once the table's ids were derived. */
    private static boolean isUnchecked(TableState table, DataFile file) {
        return file.source().etag() == null
                && file.deadRows() < file.rows()
                && file.addedAt()
                        < HeaderNote.IDS_DERIVED_FROM.in(table.header()).orElse(Long.MAX_VALUE);
    }

    private Map<Use, Long> ofOldFiles(TableState table) {
        List<DataFile> old = table.retainedFiles(FileTrait.OF_FIRST_REVISION)
                .filter(TimeUnits::isOld)
                .toList();
        if (old.size() > FILES_SAMPLED && noted(table).isEmpty()) {
            List<DataFile> sample = IntStream.range(0, FILES_SAMPLED)
                    .mapToObj(i -> old.get((int) ((long) i * (old.size() - 1) / (FILES_SAMPLED - 1))))
                    .toList();
            if (read(table, sample).isEmpty()) {
                return Map.of();
            }
        }
        return read(table, old);
    }

    private Map<Use, Long> read(TableState table, List<DataFile> files) {
        Map<Use, Long> since = new HashMap<>();
        if (files.isEmpty()) {
            return since;
        }
        Set<String> fields = TimesOfDay.possibleFields(table.schema().columns());
        List<Map<String, String>> stored =
                context.scheduler().map(files, PARALLEL_READS, file -> storedUnits(file.source()));
        for (int i = 0; i < files.size(); i++) {
            DataFile file = files.get(i);
            if (file.deadRows() == file.rows()) {
                continue;
            }
            stored.get(i).forEach((field, unit) -> {
                if (fields.contains(field)) {
                    since.merge(
                            new Use(field, isOld(file) ? unit : TimesOfDay.MICROSECONDS), file.addedAt(), Math::min);
                }
            });
        }
        return since;
    }

    private Map<String, String> storedUnits(ParquetSource source) {
        try {
            return context.cache()
                    .get(
                            new Key(source),
                            () -> TimesOfDay.unitsIn(context.parquet().outlineOf(source.location())),
                            _ -> CACHED_BYTES);
        } catch (TidemarkException e) {
            if (e.code() == ErrorCode.UNAVAILABLE) {
                throw e;
            }
            // A missing or damaged file is reported by whoever reads its rows.
            return Map.of();
        }
    }

    private static Map<Use, Long> noted(TableState table) {
        Map<Use, Long> since = new HashMap<>();
        table.header().properties().forEach((name, instant) -> {
            int dot = name.indexOf('.', PREFIX.length());
            if (name.startsWith(PREFIX) && dot > 0 && instant.matches("[0-9]{1,18}")) {
                since.put(
                        new Use(name.substring(dot + 1), name.substring(PREFIX.length(), dot)), Long.valueOf(instant));
            }
        });
        return since;
    }

    private static void join(Map<Use, Long> since, Map<Use, Long> more) {
        more.forEach((use, instant) -> since.merge(use, instant, Math::min));
    }

    private static boolean isOdd(Use use) {
        return !use.unit.equals(TimesOfDay.MICROSECONDS) && !use.unit.equals(UNKNOWN);
    }

    private static boolean isOld(DataFile file) {
        return file.source().etag() != null && file.source().binding().revision() < Binding.REVISION;
    }

    /** Every later inspection notes a time of day as a quirk. */
    private static boolean mayHoldTimes(DataFile file) {
        return isOld(file) || file.source().binding().quirk() != null;
    }
}
