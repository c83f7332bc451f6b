package io.tidemark.migrate;

import io.tidemark.core.CacheKey;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Storage;
import io.tidemark.engine.columns.TimeUnits;
import io.tidemark.engine.job.Term;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.parquet.TimesOfDay;
import io.tidemark.format.schema.Column;
import io.tidemark.timeline.change.TableAltered;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The units of one table's times of day. Release 0.1.0 took such a time as the number in its file, and index entries
 * hold that number, so it cannot be converted now. Later releases make it microseconds. A column that holds several
 * units is refused to readers, and one that holds another unit takes no more times.
 */
final class OldTimeUnits implements TimeUnits {
    /** Followed by a unit and a field, it names the instant from which the table has had such values. */
    static final String PREFIX = "tidemark.time-unit.";

    /** Every footer of the first release's files has been read, and none has a time in another unit. */
    private static final String SOUND = PREFIX + "sound";

    /** The unit of numbers that a release before 0.4.0 wrote. It may have made them from times of any unit. */
    private static final String UNKNOWN = "unknown";

    private static final int PARALLEL_READS = 32;
    private static final int CACHED_BYTES = 256;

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

    OldTimeUnits(Storage context) {
        this.context = context;
    }

    /** Spares each server the reading of those footers. A file that cannot be read proves nothing. */
    void noteIfSound(Term term) {
        List<DataFile> old = oldFiles(term.state());
        if (!old.isEmpty()
                && term.state().following() == null
                && context.scheduler().map(old, PARALLEL_READS, file -> storedUnits(file.source())).stream()
                        .allMatch(units -> units.filter(
                                        found -> found.values().stream().allMatch(TimesOfDay.MICROSECONDS::equals))
                                .isPresent())
                && noted(term.state()).isEmpty()) {
            term.record(new TableAltered(null, Map.of(SOUND, "true"), List.of()));
        }
    }

    @Override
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

    @Override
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

    @Override
    public Map<String, String> notesFor(TableState table, List<DataFile> inputs) {
        List<DataFile> foreign =
                inputs.stream().filter(OldTimeUnits::mayHoldTimes).toList();
        boolean unchecked = inputs.stream().anyMatch(file -> isUnchecked(table, file));
        Map<Use, Long> noted = noted(table);
        Map<String, String> notes = new TreeMap<>();
        if ((unchecked || !foreign.isEmpty())
                && (!noted.isEmpty() || !oldFiles(table).isEmpty())) {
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
        join(since, before == null ? read(table, oldFiles(table)) : before.since);
        if (since.keySet().stream().anyMatch(OldTimeUnits::isOdd)) {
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
                        .filter(OldTimeUnits::isOdd)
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

    /** Those that may have another unit. */
    private static List<DataFile> oldFiles(TableState table) {
        return table.header().properties().containsKey(SOUND)
                ? List.of()
                : table.retainedFiles(FileTrait.OF_FIRST_REVISION)
                        .filter(OldTimeUnits::isOld)
                        .toList();
    }

    private Map<Use, Long> read(TableState table, List<DataFile> files) {
        Map<Use, Long> since = new HashMap<>();
        if (files.isEmpty()) {
            return since;
        }
        Set<String> fields = TimesOfDay.possibleFields(table.schema().columns());
        List<Map<String, String>> stored = context.scheduler()
                .map(files, PARALLEL_READS, file -> storedUnits(file.source()).orElse(Map.of()));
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

    private Optional<Map<String, String>> storedUnits(ParquetSource source) {
        try {
            return Optional.of(context.cache()
                    .get(
                            new Key(source),
                            () -> TimesOfDay.unitsIn(context.parquet().outlineOf(source.location())),
                            _ -> CACHED_BYTES));
        } catch (TidemarkException e) {
            if (e.code() == ErrorCode.UNAVAILABLE) {
                throw e;
            }
            // A missing or damaged file is reported by whoever reads its rows.
            return Optional.empty();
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
