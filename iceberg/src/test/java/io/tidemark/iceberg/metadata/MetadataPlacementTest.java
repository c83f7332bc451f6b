package io.tidemark.iceberg.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.format.schema.ColumnDefinition;
import io.tidemark.format.schema.Schema;
import io.tidemark.format.schema.Schemas;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.health.Standing;
import io.tidemark.store.health.StoreHealth;
import io.tidemark.store.wrapper.ForwardingStore;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.roaringbitmap.RoaringBitmap;

class MetadataPlacementTest {

    private static final Schema SCHEMA = Schemas.create(List.of(new ColumnDefinition("id", "long", false)), List.of());

    private Standing ofSecondStore = Standing.IN_USE;

    private final ObjectStore store = new ForwardingStore(new MemoryStore()) {
        @Override
        public StoreHealth health() {
            return new StoreHealth() {
                @Override
                public List<Standing> standings() {
                    return List.of(Standing.IN_USE, ofSecondStore);
                }

                @Override
                public Standing standingOf(String location) {
                    return standings().get(location.hashCode() & 1);
                }
            };
        }
    };

    @ParameterizedTest
    @EnumSource(names = {"AWAY", "RETIRED"})
    void itsFilesAvoidAStoreThatIsOutOfUseAndNoEarlierListIsHandedOut(Standing standing) {
        try (SystemScheduler scheduler = new SystemScheduler()) {
            IcebergView view = new IcebergView(SCHEMA, Map.of());
            MetadataFolder folder =
                    new MetadataFolder(store, new ReadCache(scheduler, 1 << 20), "tables/t/iceberg/", view);
            String earlier = folder.manifestList("list.avro", List::of);
            List<ObjectInfo> before = store.list("", 9);

            ofSecondStore = standing;
            for (int i = 1; i <= 8; i++) {
                var data = folder.emptyFile("no-rows-" + i, SCHEMA.columns());
                folder.deletes(data, i, RoaringBitmap.bitmapOf(i));
                folder.sharedDeletes(data, Map.of(data.location(), RoaringBitmap.bitmapOf(i)));
                Manifest.of(List.of(new Manifest.Entry(data, i)), view, i, true).forEach(folder::manifest);
                folder.manifestList("list-" + i + ".avro", List::of);
                folder.metadata(new byte[i]);
            }

            assertThat(store.list("", 99))
                    .allMatch(file ->
                            before.contains(file) || store.health().standingOf(file.location()) == Standing.IN_USE);
            assertThat(folder.manifestList("list.avro", List::of)).isNotEqualTo(earlier);
        }
    }
}
