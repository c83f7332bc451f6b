package io.tidemark.simulation.model;

import io.tidemark.simulation.world.Violation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of a table at each instant, from nothing but what writers asked for and the order of their commits. */
public final class TableModel {
    private final List<Integer> keyPositions;
    private final TreeMap<Long, List<List<@Nullable Object>>> rowsByInstant = new TreeMap<>(Map.of(0L, List.of()));
    private final List<List<@Nullable Object>> everWritten = new ArrayList<>();
    private boolean hasStoredARow;
    private final List<Cargo> files = new ArrayList<>();
    private final TreeMap<Long, Long> snapshotByInstant = new TreeMap<>();
    private final Map<String, Long> instantByRequest = new HashMap<>();
    private final Map<String, String> requestByCargo = new HashMap<>();

    /** That of the {@code latest_by} column, or -1. */
    private final int timePosition;

    private final List<TimedDelete> timedDeletes = new ArrayList<>();

    /** The very rows that updates have taken values from. */
    private final Set<List<@Nullable Object>> updatedRows = Collections.newSetFromMap(new IdentityHashMap<>());

    private record TimedDelete(List<@Nullable Object> key, Object time, long instant) {}

    /**
     * A delete keeps older rows out for at least as long as requests are remembered. After that the table may go either way.
     *
     * @param before the instant of the oldest request that is remembered
     * @param keptOut by the place of a write's part among those that are not empty, and its position there
     */
    public record OldDeletes(long before, BiPredicate<Integer, Integer> keptOut) {}

    public TableModel(List<Integer> keyPositions) {
        this(keyPositions, -1);
    }

    public TableModel(List<Integer> keyPositions, int timePosition) {
        this.keyPositions = keyPositions;
        this.timePosition = timePosition;
    }

    public void commit(long instant, Write write, OldDeletes old) {
        Violation.unless(
                instantByRequest.putIfAbsent(write.requestId(), instant) == null,
                () -> "Request " + write.requestId() + " committed a second time, at " + instant);
        boolean firstImport = !hasStoredARow
                && timePosition < 0
                && !write.upsert()
                && write.cargo().stream().allMatch(cargo -> cargo.kind() == Cargo.Kind.FILE);
        List<List<@Nullable Object>> rows = new ArrayList<>(rowsAt(instant));
        List<Cargo> effective = new ArrayList<>();
        int part = 0;
        for (Cargo cargo : write.cargo()) {
            Violation.unless(
                    requestByCargo.putIfAbsent(cargo.name(), write.requestId()) == null,
                    () -> cargo.name() + " committed a second time, at " + instant);
            if (cargo.kind() == Cargo.Kind.FILE) {
                files.add(cargo);
            }
            List<List<@Nullable Object>> taken = new ArrayList<>();
            for (int position = 0; position < cargo.rows().size(); position++) {
                List<@Nullable Object> row = cargo.rows().get(position);
                boolean oldDeletesHold = old.keptOut.test(part, position);
                if (cargo.kind() == Cargo.Kind.DELETES
                        ? delete(rows, row, instant)
                        : put(rows, cargo, row, firstImport, oldDeletesHold ? 0 : old.before)) {
                    taken.add(row);
                }
            }
            effective.add(cargo.with(taken));
            part += cargo.rows().isEmpty() ? 0 : 1;
        }
        Violation.unless(
                !wipes(new Write(write.requestId(), effective, write.upsert()), rowsAt(instant - 1)),
                () -> "Request " + write.requestId() + " wiped a value in a column that it lacks, at " + instant);
        Violation.unless(
                updatedKeys(write).allMatch(key -> rowsOf(rows, key).count() < 2),
                () -> "Request " + write.requestId() + " chose among the rows of a key, at " + instant);
        rowsByInstant.put(instant, rows);
        // An update that its own commit deletes again is never stored.
        hasStoredARow |= !rows.isEmpty()
                || write.cargo().stream()
                        .filter(cargo -> cargo.kind() == Cargo.Kind.ROWS || cargo.kind() == Cargo.Kind.FILE)
                        .anyMatch(cargo -> !cargo.rows().isEmpty());
    }

    /** Whether the write updates a key that, at some instant from that one on, had rows which differ in a column that it leaves alone. */
    public boolean mayHaveToChoose(Write write, long from) {
        Collection<List<List<@Nullable Object>>> versions =
                rowsByInstant.tailMap(rowsByInstant.floorKey(from)).values();
        return write.cargo().stream()
                .filter(cargo -> cargo.kind() == Cargo.Kind.UPDATES)
                .anyMatch(cargo -> cargo.rows().stream()
                        .anyMatch(given -> versions.stream()
                                .anyMatch(rows ->
                                        updated(rows, given, cargo.named()).size() > 1)));
    }

    private Stream<List<@Nullable Object>> updatedKeys(Write write) {
        return write.cargo().stream()
                .filter(cargo -> cargo.kind() == Cargo.Kind.UPDATES)
                .flatMap(cargo -> cargo.rows().stream())
                .map(row -> Cells.pick(row, keyPositions));
    }

    /** Returns whether it took effect. */
    private boolean delete(List<List<@Nullable Object>> rows, List<@Nullable Object> keyAndTime, long instant) {
        List<@Nullable Object> key = keyAndTime.subList(0, keyPositions.size());
        if (keyAndTime.size() > key.size()) {
            Object time = Objects.requireNonNull(keyAndTime.getLast());
            timedDeletes.add(new TimedDelete(key, time, instant));
            if (hasNewer(rows, key, time)) {
                return false;
            }
        }
        remove(rows, key);
        return true;
    }

    /** Returns whether it took effect. */
    private boolean put(
            List<List<@Nullable Object>> rows,
            Cargo cargo,
            List<@Nullable Object> given,
            boolean firstImport,
            long deletesFrom) {
        List<@Nullable Object> key = Cells.pick(given, keyPositions);
        if (timePosition >= 0) {
            Object time = Objects.requireNonNull(given.get(timePosition));
            if (hasNewer(rows, key, time)
                    || timedDeletes.stream()
                            .anyMatch(delete -> delete.instant >= deletesFrom
                                    && Cells.equal(delete.key, key)
                                    && Cells.compare(delete.time, time) > 0)) {
                everWritten.add(given);
                return false;
            }
        }
        List<List<@Nullable Object>> made =
                cargo.kind() == Cargo.Kind.UPDATES ? updated(rows, given, cargo.named()) : List.of(given);
        if (cargo.kind() == Cargo.Kind.UPDATES) {
            rowsOf(rows, key).forEach(updatedRows::add);
        }
        if (!keyPositions.isEmpty() && !firstImport) {
            remove(rows, key);
        }
        rows.addAll(made);
        everWritten.addAll(made);
        return true;
    }

    /** What the update makes of each row of its key, of which a first import may have left several. */
    private List<List<@Nullable Object>> updated(
            List<List<@Nullable Object>> rows, List<@Nullable Object> given, List<Integer> named) {
        List<List<@Nullable Object>> made = rowsOf(rows, Cells.pick(given, keyPositions))
                .map(old -> overlay(old, given, named))
                .distinct()
                .toList();
        return made.isEmpty() ? List.of(overlay(List.of(), given, named)) : made;
    }

    private static List<@Nullable Object> overlay(
            List<@Nullable Object> old, List<@Nullable Object> given, List<Integer> named) {
        @Nullable Object[] values = Arrays.copyOf(old.toArray(), Math.max(old.size(), Collections.max(named) + 1));
        named.forEach(position -> values[position] = position < given.size() ? given.get(position) : null);
        return Cells.row(values);
    }

    private boolean hasNewer(List<List<@Nullable Object>> rows, List<@Nullable Object> key, Object time) {
        return rowsOf(rows, key)
                .anyMatch(row -> Cells.compare(Objects.requireNonNull(row.get(timePosition)), time) > 0);
    }

    private Stream<List<@Nullable Object>> rowsOf(List<List<@Nullable Object>> rows, List<@Nullable Object> key) {
        return rows.stream().filter(row -> Cells.equal(Cells.pick(row, keyPositions), key));
    }

    /** Whether the write, whose rows all have the same columns, replaces one of these that has a value in another. */
    public boolean wipes(Write write, List<List<@Nullable Object>> earlier) {
        List<List<@Nullable Object>> replaced = new ArrayList<>(keyPositions.isEmpty() ? List.of() : earlier);
        for (Cargo cargo : write.cargo()) {
            if (cargo.kind() == Cargo.Kind.DELETES) {
                cargo.rows().forEach(key -> remove(replaced, key));
            }
        }
        return write.cargo().stream()
                .filter(cargo -> cargo.kind() == Cargo.Kind.ROWS || cargo.kind() == Cargo.Kind.FILE)
                .anyMatch(cargo -> replaced.stream()
                        .filter(old -> old.stream().skip(cargo.columns()).anyMatch(Objects::nonNull))
                        .anyMatch(old -> cargo.rows().stream()
                                .anyMatch(row ->
                                        Cells.equal(Cells.pick(row, keyPositions), Cells.pick(old, keyPositions)))));
    }

    /** Only the very rows that matched at the earlier instant go, and no later version of them. */
    public void delete(long instant, String requestId, long matchedAt, Predicate<List<@Nullable Object>> condition) {
        Violation.unless(
                instantByRequest.putIfAbsent(requestId, instant) == null,
                () -> "Deletion " + requestId + " ran a second time, at " + instant);
        Set<List<@Nullable Object>> matched = Collections.newSetFromMap(new IdentityHashMap<>());
        rowsAt(matchedAt).stream().filter(condition).forEach(matched::add);
        Violation.unless(
                matched.stream().noneMatch(updatedRows::contains),
                () -> "An update carried a row past deletion " + requestId + ", at " + instant);
        rowsByInstant.put(
                instant,
                rowsAt(instant).stream().filter(row -> !matched.contains(row)).toList());
    }

    /** For a followed table: the instant stands for this snapshot of its source. */
    public void mirror(long instant, long snapshotId, List<List<@Nullable Object>> rows) {
        rowsByInstant.put(instant, rows);
        snapshotByInstant.put(instant, snapshotId);
        rows.stream().filter(row -> !everWritten.contains(row)).forEach(everWritten::add);
    }

    /** A model of one instant, which the log may lack. */
    public TableModel with(long instant, long snapshotId, List<List<@Nullable Object>> rows) {
        TableModel one = new TableModel(keyPositions);
        one.mirror(instant, snapshotId, rows);
        return one;
    }

    /** The ids of the source's snapshots that have had an instant, in turn. */
    public List<Long> mirrored() {
        return List.copyOf(snapshotByInstant.values());
    }

    public long snapshotAt(long instant) {
        return Objects.requireNonNull(snapshotByInstant.floorEntry(instant)).getValue();
    }

    public List<List<@Nullable Object>> rowsAt(long instant) {
        return Objects.requireNonNull(rowsByInstant.floorEntry(instant)).getValue();
    }

    /** How many rows repeat the record key of another. */
    public long duplicatesAt(long instant) {
        List<List<@Nullable Object>> rest = new ArrayList<>(rowsAt(instant));
        long keys = 0;
        for (; !rest.isEmpty(); keys++) {
            remove(rest, Cells.pick(rest.getFirst(), keyPositions));
        }
        return rowsAt(instant).size() - keys;
    }

    /** Only a first import brings duplicates, so they never grow after the first commit that has rows. */
    public long importedDuplicates() {
        return rowsByInstant.keySet().stream()
                .filter(instant -> !rowsAt(instant).isEmpty())
                .findFirst()
                .map(this::duplicatesAt)
                .orElse(0L);
    }

    /** The users' files that were committed. */
    public List<Cargo> files() {
        return files;
    }

    /** Dead ones included, since a stale entry shows only when its value is asked for. */
    public List<List<@Nullable Object>> everWritten() {
        return everWritten;
    }

    public OptionalLong instantOf(Write write) {
        return instantOf(write.requestId());
    }

    public OptionalLong instantOf(String requestId) {
        Long instant = instantByRequest.get(requestId);
        return instant == null ? OptionalLong.empty() : OptionalLong.of(instant);
    }

    public boolean anyCommitted(List<Cargo> cargo) {
        return cargo.stream().map(Cargo::name).anyMatch(requestByCargo::containsKey);
    }

    /** Throws unless the answer has exactly the rows that match at its instant, each as often as the model has it. */
    public void check(
            Object what, long instant, Predicate<List<@Nullable Object>> matches, List<List<@Nullable Object>> answer) {
        check(what, instant, matches, row -> row, answer);
    }

    void check(
            Object what,
            long instant,
            Predicate<List<@Nullable Object>> matches,
            UnaryOperator<List<@Nullable Object>> select,
            List<List<@Nullable Object>> answer) {
        Map<List<@Nullable Object>, Integer> surplus = new LinkedHashMap<>();
        answer.forEach(row -> surplus.merge(row, 1, Integer::sum));
        rowsAt(instant).stream().filter(matches).map(select).forEach(row -> surplus.merge(row, -1, Integer::sum));
        surplus.values().removeIf(count -> count == 0);
        Violation.unless(
                surplus.isEmpty(),
                () -> "Wrong rows (1 extra, -1 missing) from " + what + " at " + instant + ": " + surplus);
    }

    private void remove(List<List<@Nullable Object>> rows, List<@Nullable Object> key) {
        rows.removeIf(row -> Cells.equal(Cells.pick(row, keyPositions), key));
    }
}
