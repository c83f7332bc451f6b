package io.tidemark.iceberg.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schemas;
import io.tidemark.store.MemoryStore;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

/** A repair can give a file's path to a successor with other rows, which must not get what was written for the first. */
class MetadataFolderTest {
    private final IcebergView view =
            new IcebergView(Schemas.create(List.of(new ColumnDefinition("id", "long", true)), List.of()), Map.of());
    private final MemoryStore store = new MemoryStore();
    private final MetadataFolder folder =
            new MetadataFolder(store, new ReadCache(new SystemScheduler(), 1 << 20), "iceberg/", view);

    @Test
    void asManyDeadRowsInOtherPlacesGetAnotherDeleteFile() {
        assertThat(sharedDeletes(10)).isEqualTo(sharedDeletes(10)).isNotEqualTo(sharedDeletes(11));
    }

    @Test
    void anotherFileAtThePathGetsAnotherManifest() {
        assertThat(manifest(5)).isEqualTo(manifest(5)).isNotEqualTo(manifest(6));
    }

    @Test
    void theNextRoundOfPlansMendsARottenOrLostDeleteFile() {
        sharedDeletes(folder.checkingDeletes(1), 10);
        String location = store.list("iceberg/", 1).getFirst().location();
        byte[] sound = store.get(location);
        byte[] rotten = sound.clone();
        rotten[60] ^= 1;

        store.put(location, rotten);
        sharedDeletes(folder.checkingDeletes(2), 10);
        assertThat(store.get(location)).isEqualTo(sound);

        store.delete(List.of(location));
        sharedDeletes(folder.checkingDeletes(3), 10);
        assertThat(store.get(location)).isEqualTo(sound);
    }

    private String sharedDeletes(int position) {
        return sharedDeletes(folder, position);
    }

    private String sharedDeletes(MetadataFolder into, int position) {
        return into.sharedDeletes(
                        file(20), Map.of("/a", RoaringBitmap.bitmapOf(position), "/b", RoaringBitmap.bitmapOf(0)))
                .location();
    }

    private String manifest(int rows) {
        return folder.manifest(new Manifest(view.spec(0), 1, false, List.of(new Manifest.Entry(file(rows), 1))))
                .listRow()
                .get(0, String.class);
    }

    private DataFile file(int rows) {
        return view.dataFile("/a", 100, rows, Map.of());
    }
}
