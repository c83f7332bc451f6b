package io.tidemark.engine.backup;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.Storage;
import io.tidemark.engine.job.NamedObject;
import io.tidemark.engine.merge.MarkerRuns;
import io.tidemark.engine.receipts.ReadReceipts;
import io.tidemark.engine.repair.ReadLiveness;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.run.ShardReader;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.timeline.state.FileQuery;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Holds some objects to the sizes and checksums that a state has for them. */
final class Soundness implements Copier.Check {
    private final TableState state;
    private final Scheduler scheduler;
    private final Map<String, List<NamedObject>> byLocation = new HashMap<>();
    private final Map<String, List<Slice>> vectorsByPack;

    Soundness(TableState state, Collection<ObjectInfo> objects, Scheduler scheduler) {
        this.state = state;
        this.scheduler = scheduler;
        objects.forEach(object -> byLocation.put(object.location(), new ArrayList<>(1)));
        Stream<NamedObject> all = objects.isEmpty() ? Stream.empty() : Contents.described(state);
        all.forEach(named -> named.locations()
                .flatMap(location -> Stream.ofNullable(byLocation.get(location)))
                .filter(others -> !(named instanceof NamedObject.Vectors) || !others.contains(named))
                .forEach(others -> others.add(named)));
        Set<String> packs = byLocation.values().stream()
                .flatMap(List::stream)
                .filter(NamedObject.Vectors.class::isInstance)
                .map(NamedObject::location)
                .collect(Collectors.toSet());
        this.vectorsByPack = state.retainedFiles(packs.isEmpty() ? FileQuery.NONE : FileQuery.withVectorIn(packs))
                .flatMap(file -> Stream.ofNullable(file.vector()))
                .map(vector -> vector.slice())
                .collect(Collectors.groupingBy(Slice::location));
    }

    /** For an object that is one envelope. */
    static void requireSealed(ObjectInfo object, ObjectStore bytes) {
        if (!Envelope.isIntact(bytes.read(new Slice(object.location(), 0, object.size())))) {
            throw new DamagedObjectException(object.location(), "its checksum does not match");
        }
    }

    /** What can be made again does not count against an object that also holds what cannot. */
    @Override
    public void require(ObjectInfo object, ObjectStore bytes) {
        List<NamedObject> all = byLocation.getOrDefault(object.location(), List.of());
        if (all.isEmpty()) {
            // No state describes a list of replaced files, or a claim.
            requireSealed(object, bytes);
        }
        List<NamedObject> vital =
                all.stream().filter(named -> named.isIrreplaceableIn(state)).toList();
        Storage reader = Uncached.of(scheduler, bytes);
        (vital.isEmpty() ? all : vital)
                .forEach(named -> read(named, object, reader).run());
    }

    private Runnable read(NamedObject named, ObjectInfo object, Storage reader) {
        return switch (named) {
            case NamedObject.Rows rows -> () -> requireIntact(rows.file().source(), object, reader);
            case NamedObject.Sums _ -> () -> requireSealed(object, reader.store());
            case NamedObject.Vectors pack ->
                () -> new ReadLiveness(List.of(), List.of(), vectorsByPack.getOrDefault(pack.location(), List.of()))
                        .run(reader);
            case NamedObject.FoundRows found ->
                () -> new ReadLiveness(List.of(), List.of(), List.of(found.vector())).run(reader);
            case NamedObject.Keys keys when keys.part().keys().count() == 0 -> () -> {};
            case NamedObject.Keys keys ->
                () -> new ReadLiveness(List.of(keys.part().keys()), List.of(), List.of()).run(reader);
            case NamedObject.Deletes deletes ->
                () -> new ReadLiveness(List.of(), List.of(deletes.shard()), List.of()).run(reader);
            case NamedObject.Entries entries ->
                () -> ShardReader.requireIntact(reader.store(), entries.layout(), entries.shard());
            case NamedObject.Receipts receipts -> () -> new ReadReceipts(receipts.run()).run(reader);
            case NamedObject.Markers markers -> () -> MarkerRuns.requireIntact(reader, markers.run());
        };
    }

    private static void requireIntact(ParquetSource file, ObjectInfo object, Storage reader) {
        if (object.size() != file.size()) {
            throw new DamagedObjectException(
                    file.location(), "it has " + object.size() + " bytes, and had " + file.size());
        }
        reader.parquet().requireIntact(file);
    }
}
