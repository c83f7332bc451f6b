package io.tidemark.simulation.source;

import io.tidemark.engine.source.Difference;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourcePart;
import io.tidemark.format.parquet.ParquetWriter;
import io.tidemark.format.schema.Column;
import io.tidemark.simulation.source.ModelSource.Manifest;
import io.tidemark.simulation.source.ModelSource.Version;
import io.tidemark.simulation.world.Dice;
import io.tidemark.simulation.world.World;
import io.tidemark.timeline.log.Smile;
import io.tidemark.timeline.state.Provenance;
import io.tidemark.timeline.state.SourceSnapshot;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All that writes to the source, one commit at a time. Its rows are partitioned by their second column. */
public final class SourceWriter {
    private static final String FOLDER = "s3://lake/source/";

    private final ModelSource source;

    private final World world;
    private final Dice dice;
    private final Supplier<List<Object[]>> newRows;
    private final Map<String, List<Object[]>> rowsByFile = new HashMap<>();
    private final Map<String, Map<String, List<Integer>>> positionsByFile = new HashMap<>();
    /** How many columns its equality deletes have. One of them is drawn for each. */
    private List<Integer> keyWidths;

    private long sequence;
    private int names;

    public SourceWriter(ModelSource source, World world, Supplier<List<Object[]>> newRows) {
        this.source = source;

        this.world = world;
        this.dice = world.dice();
        this.newRows = newRows;
        this.keyWidths = dice.oneOf(List.of(List.of(1), List.of(1), List.of(2), List.of(1, 2)));
    }

    public void step() {
        List<SourceFile> data =
                source.current().files().filter(SourceFile::holdsRows).toList();
        sequence++;
        switch (data.isEmpty()
                ? 0
                : source.isDelta()
                        ? dice.among(0, 0, 0, 0, 7, 7, 7, 8, 11, 11, 12, 13, 14, 14, 15, 16, 17)
                        : dice.nextInt(14)) {
            case 0, 1, 2 -> write(false);
            case 3, 4, 5 -> write(true);
            case 6 -> deletePositions(data);
            case 7 -> replaceVectors(List.of(dice.oneOf(data)), List.of());
            case 8 -> copyOnWrite(dice.oneOf(data));
            case 9, 10 -> rewrite(dice.oneOf(data));
            case 11 -> goBackTo(dice.oneOf(source.ancestry().stream().limit(4).toList()));
            case 12 -> commit(List.of(), List.of(data.getFirst()), liveIn(data.getFirst()), List.of());
            case 14 -> replaceVectors(someOf(data), newRows.get());
            case 15 -> optimize(someOf(data));
            case 16 -> source.vacuumAllBut(dice.among(1, 3));
            case 17 -> source.cleanLogOfAllBut(dice.among(1, 3));
            default -> {
                if (dice.chance(0.3)) {
                    dropSpentDeletes(data);
                }
                source.expireAllBut(dice.among(1, 1, 3));
            }
        }
        world.note(() -> "the source is at " + source.current().snapshot());
    }

    /** One commit of several snapshots, which often begins as an overwrite does. */
    public void transaction() {
        source.atOnce(dice.nextBoolean(), () -> {
            if (dice.nextBoolean()) {
                removeAllFiles();
            }
            for (int left = dice.between(2, 3); left > 0; left--) {
                List<SourceFile> data =
                        source.current().files().filter(SourceFile::holdsRows).toList();
                sequence++;
                switch (data.isEmpty() ? 0 : dice.nextInt(5)) {
                    case 0 -> write(false);
                    case 1 -> write(true);
                    case 2 -> deletePositions(data);
                    case 3 -> dropSpentDeletes(data);
                    default -> copyOnWrite(dice.oneOf(data));
                }
            }
        });
        world.note(
                () -> "a transaction brings the source to " + source.current().snapshot());
    }

    /** Appends, and returns the step that rolls that back. */
    public Runnable appendForNow() {
        Version before = source.current();
        sequence++;
        write(false);
        return () -> goBackTo(before);
    }

    public void removeAllFiles() {
        sequence++;
        commit(
                List.of(),
                source.current().files().filter(SourceFile::holdsRows).toList(),
                source.current().rows(),
                List.of());
    }

    /** Returns the step that puts the source back to how it is now, so that it counts its commits again from here. */
    public Runnable backUp() {
        Version backup = source.current();
        long counted = sequence;
        return () -> {
            source.restore(backup);
            sequence = counted;
        };
    }

    /** Returns the step that goes back to the current snapshot, if the source still has it then. */
    public Runnable markForRollback() {
        Version before = source.current();
        return () -> {
            if (source.serves(before.snapshot().id())) {
                goBackTo(before);
            }
        };
    }

    /** By the first column, from now on. */
    public void upsert() {
        keyWidths = List.of(1);
        sequence++;
        write(true);
    }

    /** By the first two columns, from now on. */
    public void upsertByTwoColumns() {
        keyWidths = List.of(2);
        sequence++;
        write(true);
    }

    /** Writes each file that has such a row again without it, and in another order. */
    public void deleteByCopying(Predicate<Object[]> doomed) {
        sequence++;
        List<SourceFile> files = source.current()
                .files()
                .filter(file -> file.holdsRows() && rowsOf(file).stream().anyMatch(doomed))
                .toList();
        commit(
                files.stream()
                        .map(file -> dataFile(
                                liveIn(file).reversed().stream()
                                        .filter(doomed.negate())
                                        .toList(),
                                sequence))
                        .toList(),
                files,
                source.current().rows().stream().filter(doomed).toList(),
                List.of());
    }

    /** One equality delete file on the first column, for all partitions. */
    public void deleteEverywhere(List<Object> values) {
        deleteKeysEverywhere(values.stream().map(List::of).toList());
    }

    /** The same on as many of the first columns as a key has values. */
    public void deleteKeysEverywhere(List<List<Object>> values) {
        sequence++;
        List<Column> key =
                source.schema().columns().subList(0, values.getFirst().size());
        SourceFile file = new SourceFile(
                parquet(key, values.stream().map(List::toArray).toList()),
                0,
                values.size(),
                new Provenance(sequence, ""),
                Map.of(),
                new SourceFile.Deletes(key.stream().map(Column::id).toList(), true, null, null));
        Set<List<Object>> deleted = new HashSet<>(values);
        List<Object[]> gone = source.current().rows().stream()
                .filter(row -> deleted.contains(Arrays.asList(row).subList(0, key.size())))
                .toList();
        commit(List.of(file), List.of(), gone, List.of());
    }

    /** Changes the current snapshot and keeps its id, so the table is as if following had missed something. */
    public void amend() {
        SourceSnapshot old = source.current().snapshot();
        List<SourceFile> data = source.current()
                .files()
                .filter(file -> file.holdsRows() && !liveIn(file).isEmpty())
                .toList();
        sequence++;
        SourceFile file = data.isEmpty() ? null : dice.oneOf(data);
        if (file == null || dice.chance(0.4)) {
            write(false);
        } else if (source.isDelta() || dice.nextBoolean()) {
            commit(List.of(), List.of(file), liveIn(file), List.of());
        } else {
            Object[] row = liveIn(file).getFirst();
            Map<String, List<Integer>> positions =
                    Map.of(file.location(), List.of(rowsOf(file).indexOf(row)));
            commit(
                    List.of(positionFile(positions, file.provenance().partition(), null)),
                    List.of(),
                    List.<Object[]>of(row),
                    List.of());
        }
        source.passOffAs(old);
    }

    /** Delta's restore is a new version, and is refused once a vacuum has taken a file. */
    private void goBackTo(Version old) {
        if (!source.isDelta()) {
            source.makeCurrent(old);
            return;
        }
        if (!source.hasFilesOf(old)) {
            return;
        }
        sequence++;
        List<SourceFile> then = old.files().toList();
        List<SourceFile> now = source.current().files().toList();
        commit(
                Difference.minus(then, now, SourceFile::key),
                Difference.minus(now, then, SourceFile::key),
                source.current().rows(),
                old.rows());
    }

    private void write(boolean upsert) {
        List<Object[]> rows = newRows.get();
        List<SourceFile> added = new ArrayList<>();
        List<Object[]> gone = new ArrayList<>();
        byPartition(rows).forEach((partition, own) -> {
            added.add(dataFile(own, sequence));
            if (upsert) {
                boolean everywhere = dice.chance(0.2);
                List<Column> columns = source.schema().columns().subList(0, dice.oneOf(keyWidths));
                List<Object[]> keys = own.stream()
                        .map(row -> Arrays.copyOf(row, columns.size()))
                        .toList();
                SourceFile.Deletes deletes =
                        new SourceFile.Deletes(columns.stream().map(Column::id).toList(), everywhere, null, null);
                added.add(new SourceFile(
                        parquet(columns, keys),
                        0,
                        keys.size(),
                        new Provenance(sequence, everywhere ? "" : partition),
                        Map.of(),
                        deletes));
                source.current().rows().stream()
                        .filter(row -> everywhere || partitionOf(row).equals(partition))
                        .filter(row ->
                                keys.stream().anyMatch(key -> Arrays.equals(key, Arrays.copyOf(row, key.length))))
                        .forEach(gone::add);
            }
        });
        commit(added, List.of(), gone, rows);
    }

    /** One file for a whole partition, which its manifest entry does not tie to any data file. */
    private void deletePositions(List<SourceFile> data) {
        String partition = dice.oneOf(data).provenance().partition();
        Map<String, List<Integer>> positions = new TreeMap<>();
        List<Object[]> gone = new ArrayList<>();
        data.stream()
                .filter(file -> file.provenance().partition().equals(partition) && dice.nextBoolean())
                .forEach(file -> {
                    int position = dice.nextInt(rowsOf(file).size());
                    positions.put(file.location(), List.of(position));
                    gone.add(rowsOf(file).get(position));
                });
        commit(List.of(positionFile(positions, partition, null)), List.of(), gone, List.of());
    }

    /** With new rows, it is Delta's merge. */
    private void replaceVectors(List<SourceFile> files, List<Object[]> rows) {
        List<SourceFile> added = dataFiles(rows);
        List<SourceFile> removed = new ArrayList<>();
        List<Object[]> gone = new ArrayList<>();
        for (SourceFile file : files) {
            List<SourceFile> old = source.current()
                    .files()
                    .filter(deletes -> file.location().equals(deletes.referenced()))
                    .toList();
            int position = dice.nextInt(rowsOf(file).size());
            List<Integer> positions = Stream.concat(
                            Stream.of(position),
                            old.stream()
                                    .flatMap(deletes ->
                                            Objects.requireNonNull(positionsByFile.get(deletes.location()))
                                                    .values()
                                                    .stream())
                                    .flatMap(List::stream))
                    .toList();
            SourceFile vector = positionFile(
                    Map.of(file.location(), positions), file.provenance().partition(), file.location());
            added.add(vector);
            removed.addAll(old);
            gone.add(rowsOf(file).get(position));
        }
        commit(added, removed, gone, rows);
    }

    /** Removes the equality deletes that kill no row any more, whether or not they still apply to a file. */
    private void dropSpentDeletes(List<SourceFile> data) {
        List<SourceFile> spent = source.current()
                .files()
                .filter(SourceFile::deletesByEquality)
                .filter(deletes -> data.stream()
                        .filter(file -> file.provenance().sequence()
                                < deletes.provenance().sequence())
                        .allMatch(file -> liveIn(file).size() == rowsOf(file).size()))
                .toList();
        commit(List.of(), spent, List.of(), List.of());
    }

    private void optimize(List<SourceFile> files) {
        commit(dataFiles(files.stream().flatMap(file -> liveIn(file).stream()).toList()), files, List.of(), List.of());
    }

    private List<SourceFile> someOf(List<SourceFile> data) {
        return Stream.generate(() -> dice.oneOf(data)).limit(3).distinct().toList();
    }

    private List<SourceFile> dataFiles(List<Object[]> rows) {
        return byPartition(rows).values().stream()
                .map(own -> dataFile(own, sequence))
                .collect(Collectors.toCollection(ArrayList::new));
    }

    /** Delta has no sequence numbers. */
    private Provenance provenance(long itsSequence, String partition) {
        return new Provenance(source.isDelta() ? 0 : itsSequence, partition);
    }

    private void copyOnWrite(SourceFile file) {
        List<Object[]> kept =
                liveIn(file).stream().filter(_ -> dice.chance(0.7)).toList();
        commit(kept.isEmpty() ? List.of() : List.of(dataFile(kept, sequence)), List.of(file), liveIn(file), kept);
    }

    /** It began some snapshots ago, and its output has that sequence number, so later equality deletes apply to it. */
    private void rewrite(SourceFile file) {
        Version begun = dice.oneOf(source.ancestry().stream()
                .limit(4)
                .takeWhile(version -> version.files().anyMatch(file::equals)
                        && positionDeletes(version).equals(positionDeletes(source.current())))
                .toList());
        List<Object[]> rows =
                rowsOf(file).reversed().stream().filter(begun.rows()::contains).toList();
        commit(
                rows.isEmpty() ? List.of() : List.of(dataFile(rows, begun.sequence())),
                List.of(file),
                List.of(),
                List.of());
    }

    private void commit(
            List<SourceFile> added, List<SourceFile> named, List<Object[]> rowsGone, List<Object[]> rowsCome) {
        Version parent = source.current();
        // In Delta a vector goes with its file.
        List<SourceFile> removed = parent.files()
                .filter(file -> named.contains(file)
                        || (source.isDelta()
                                && named.stream()
                                        .anyMatch(data -> data.location().equals(file.referenced()))))
                .toList();
        long id = ModelSource.ID_BEFORE_THE_FIRST + sequence;
        boolean merges = dice.chance(0.2);
        List<Manifest> manifests = new ArrayList<>();
        List<SourceFile> toList = new ArrayList<>(added);
        for (Manifest manifest : parent.manifests()) {
            if (merges || !Collections.disjoint(manifest.files(), removed)) {
                manifest.files().stream()
                        .filter(file -> !removed.contains(file))
                        .forEach(toList::add);
            } else {
                manifests.add(manifest);
            }
        }
        toList.stream()
                .collect(Collectors.partitioningBy(SourceFile::holdsRows))
                .forEach((holdsRows, files) -> {
                    if (!files.isEmpty()) {
                        manifests.add(new Manifest(
                                new SourcePart(put(Smile.write(files)), sequence, !holdsRows, files.size(), 0, id, 0),
                                files));
                    }
                });
        String listing =
                put(Smile.write(manifests.stream().map(Manifest::listed).toList()));
        List<Object[]> rows = Stream.concat(
                        parent.rows().stream().filter(row -> !rowsGone.contains(row)), rowsCome.stream())
                .toList();
        source.makeCurrent(new Version(
                new SourceSnapshot(id, parent.snapshot().id(), sequence, "commit", listing),
                sequence,
                manifests,
                rows));
    }

    private static Set<SourceFile> positionDeletes(Version version) {
        return version.files().filter(SourceFile::deletesByPosition).collect(Collectors.toSet());
    }

    private List<Object[]> liveIn(SourceFile file) {
        return rowsOf(file).stream().filter(source.current().rows()::contains).toList();
    }

    private List<Object[]> rowsOf(SourceFile file) {
        return Objects.requireNonNull(rowsByFile.get(file.location()));
    }

    private SourceFile dataFile(List<Object[]> rows, long itsSequence) {
        String location = parquet(source.schema().columns(), rows);
        rowsByFile.put(location, rows);
        return new SourceFile(
                location,
                0,
                dice.chance(0.1) ? dice.among(0, 1000) : rows.size(),
                provenance(itsSequence, partitionOf(rows.getFirst())),
                Map.of(),
                null);
    }

    private SourceFile positionFile(
            Map<String, List<Integer>> positions, String partition, @Nullable String referenced) {
        String location = put(Smile.write(new ModelSources.Positions(positions)));
        positionsByFile.put(location, positions);
        return new SourceFile(
                location,
                0,
                positions.values().stream().flatMap(List::stream).distinct().count(),
                provenance(sequence, partition),
                Map.of(),
                new SourceFile.Deletes(List.of(), false, referenced, null));
    }

    private static Map<String, List<Object[]>> byPartition(List<Object[]> rows) {
        return rows.stream()
                .collect(Collectors.groupingBy(SourceWriter::partitionOf, TreeMap::new, Collectors.toList()));
    }

    private static String partitionOf(Object[] row) {
        return "leg=" + row[1];
    }

    private String parquet(List<Column> columns, List<Object[]> rows) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        ParquetWriter writer = new ParquetWriter(columns, bytes);
        rows.forEach(writer::write);
        writer.finish(FOLDER);
        return put(bytes.toByteArray());
    }

    private String put(byte[] bytes) {
        String location = FOLDER + names++;
        source.objects().put(location, bytes);
        return location;
    }
}
