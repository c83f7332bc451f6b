package io.tidemark.simulation.source;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.ReadCache;
import io.tidemark.core.Scheduler;
import io.tidemark.engine.source.Census;
import io.tidemark.engine.source.Difference;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.engine.source.SourcePart;
import io.tidemark.engine.source.SourceReader;
import io.tidemark.engine.source.Sources;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.ParquetFiles;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Schema;
import io.tidemark.simulation.world.Dice;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.log.Smile;
import io.tidemark.timeline.state.Provenance;
import io.tidemark.timeline.state.SourceName;
import io.tidemark.timeline.state.SourceSnapshot;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** How one process sees the source: a look takes time each way, and all else is read from the store. */
public record ModelSources(ModelSource source, Scheduler process, Dice dice) implements Sources {
    private static final int PARALLEL_READS = 8;

    record Positions(Map<String, List<Integer>> byFile) {}

    @Override
    public SourceHead look(SourceName name) {
        process.sleep(dice.millis(1, 100));
        if (source.blindFor(process).isPositive()) {
            process.sleep(source.blindFor(process));
        }
        if (source.refuses(process)) {
            throw ErrorCode.UNAVAILABLE.error("The catalog refuses the connection");
        }
        SourceHead head = source.look();
        process.sleep(dice.millis(1, 400));
        source.takeDelayOfAnswer(process).ifPresent(process::sleep);
        return head;
    }

    /** Some commits add a file that is there already, and some remove one with a vector that it no longer has, to no effect. */
    private static Difference asDeltaSays(List<SourceFile> before, List<SourceFile> after, long version) {
        List<SourceFile> added = Difference.minus(after, before, SourceFile::key);
        List<SourceFile> removed = Difference.minus(before, after, SourceFile::key);
        for (SourceFile file : before.stream().filter(SourceFile::holdsRows).toList()) {
            Predicate<SourceFile> itsOwn =
                    entry -> entry.equals(file) || file.location().equals(entry.referenced());
            List<SourceFile> entries = before.stream().filter(itsOwn).toList();
            if (Stream.concat(added.stream(), removed.stream()).noneMatch(itsOwn)) {
                if (version % 5 == 0) {
                    added.addAll(entries);
                } else if (version % 7 == 0 && entries.size() > 1) {
                    removed.add(file);
                }
            }
        }
        return new Difference(added, removed, List.of(), true);
    }

    @Override
    public SourceReader reader(String layout, ObjectStore store, Scheduler scheduler, ReadCache cache) {
        ParquetFiles parquet = new ParquetFiles(store, scheduler, cache);
        return new SourceReader() {
            @Override
            public Optional<Difference> changes(SourceSnapshot from, SourceSnapshot to, int most) {
                source.takeStall(process).ifPresent(process::sleep);
                while (source.holdsBack(to.id())) {
                    process.sleep(Duration.ofMillis(200));
                }
                // A Delta commit can be followed though the one before has been cleaned away.
                List<SourceFile> before = source.isDelta() ? source.filesOf(from.id()) : filesAt(from.listing());
                List<SourceFile> after = filesAt(to.listing());
                List<SourceFile> added = Difference.minus(after, before, SourceFile::key);
                if (source.isDelta()) {
                    return Optional.of(asDeltaSays(before, after, to.id())).filter(_ -> to.parentId() == from.id());
                }
                List<SourceFile> standing = before.stream()
                        .filter(old -> !old.holdsRows() && after.contains(old))
                        .filter(old -> added.stream()
                                .anyMatch(file -> file.holdsRows() && applies(old, file.location(), file.provenance())))
                        .toList();
                return Optional.of(new Difference(added, Difference.minus(before, after, SourceFile::key), standing));
            }

            @Override
            public List<SourcePart> parts(String listing) {
                return listing.isEmpty() ? List.of() : List.of(Smile.read(store.get(listing), SourcePart[].class));
            }

            @Override
            public List<SourceFile> files(SourcePart part, Predicate<SourceFile> goesOn) {
                List<SourceFile> all = List.of(Smile.read(store.get(part.path()), SourceFile[].class));
                return all.stream()
                        .limit(all.stream().takeWhile(goesOn).count() + 1)
                        .toList();
            }

            @Override
            public Map<String, Long> addedAfter(long sequence, String listing) {
                return filesAt(listing).stream()
                        .filter(file -> file.holdsRows() && !source.isDelta() && source.commitOf(file) > sequence)
                        .collect(Collectors.toMap(SourceFile::location, source::commitOf));
            }

            @Override
            public Census census(String listing, int share, int shares) {
                List<SourceFile> all = filesAt(listing);
                List<SourceFile> deletes =
                        all.stream().filter(file -> !file.holdsRows()).toList();
                return new Census(
                        all.stream()
                                .filter(file -> file.holdsRows() && all.indexOf(file) % shares == share)
                                .toList(),
                        deletes,
                        file -> deletes.stream()
                                .filter(SourceFile::deletesByPosition)
                                .toList());
            }

            @Override
            public boolean applies(SourceFile deletes, String dataLocation, Provenance data) {
                Provenance own = deletes.provenance();
                return deletes.deletesByPosition()
                        || (data.sequence() < own.sequence()
                                && (deletes.deletesEverywhere()
                                        || data.partition().equals(own.partition())));
            }

            private List<SourceFile> filesAt(String listing) {
                return scheduler.map(parts(listing), PARALLEL_READS, part -> files(part, _ -> true)).stream()
                        .flatMap(List::stream)
                        .toList();
            }

            @Override
            public ParquetSource inspect(SourceFile file, Schema schema) {
                return parquet.inspect(file.location(), schema, Binding.BY_FIELD_ID);
            }

            @Override
            public Map<String, RoaringBitmap> positions(SourceFile deletes) {
                Map<String, RoaringBitmap> bitmaps = new TreeMap<>();
                Smile.read(store.get(deletes.location()), Positions.class)
                        .byFile
                        .forEach((file, positions) -> bitmaps.put(
                                file,
                                RoaringBitmap.bitmapOf(positions.stream()
                                        .mapToInt(Integer::intValue)
                                        .toArray())));
                return bitmaps;
            }

            @Override
            public List<Column> columns(List<Integer> ids) {
                return ids.stream().map(source.schema()::column).toList();
            }
        };
    }
}
