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
    private final MetadataFolder folder =
            new MetadataFolder(new MemoryStore(), new ReadCache(new SystemScheduler(), 1 << 20), "iceberg/", view);

    @Test
    void asManyDeadRowsInOtherPlacesGetAnotherDeleteFile() {
        assertThat(sharedDeletes(10)).isEqualTo(sharedDeletes(10)).isNotEqualTo(sharedDeletes(11));
    }

    @Test
    void anotherFileAtThePathGetsAnotherManifest() {
        assertThat(manifest(5)).isEqualTo(manifest(5)).isNotEqualTo(manifest(6));
    }

    private String sharedDeletes(int position) {
        return folder.sharedDeletes(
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
