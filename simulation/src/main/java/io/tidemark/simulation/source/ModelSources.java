package io.tidemark.simulation.source;

import io.tidemark.core.Scheduler;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.engine.source.SourceHead;
import io.tidemark.engine.source.SourceManifest;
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
import io.tidemark.timeline.state.SourceName;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.roaringbitmap.RoaringBitmap;

/** How one process sees the source: a look takes time each way, and all else is read from the store. */
public record ModelSources(ModelSource source, Scheduler process, Dice dice) implements Sources {
    record Positions(Map<String, List<Integer>> byFile) {}

    @Override
    public SourceHead look(SourceName name) {
        process.sleep(dice.millis(1, 100));
        SourceHead head = source.look();
        process.sleep(dice.millis(1, 400));
        return head;
    }

    @Override
    public SourceReader reader(String layout, ObjectStore store, ParquetFiles parquet) {
        return new SourceReader() {
            @Override
            public List<SourceManifest> manifests(String listing) {
                return listing.isEmpty() ? List.of() : List.of(Smile.read(store.get(listing), SourceManifest[].class));
            }

            @Override
            public List<SourceFile> files(SourceManifest manifest) {
                return List.of(Smile.read(store.get(manifest.path()), SourceFile[].class));
            }

            @Override
            public List<SourceFile> addedFiles(SourceManifest manifest) {
                return files(manifest).subList(0, Objects.requireNonNull(manifest.added()));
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
