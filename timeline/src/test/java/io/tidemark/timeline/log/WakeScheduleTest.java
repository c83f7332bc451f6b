package io.tidemark.timeline.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.Envelope;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.ObjectStore;
import io.tidemark.timeline.log.WakeSchedule.Entry;
import io.tidemark.timeline.log.WakeSchedule.Source;
import io.tidemark.timeline.state.SourceName;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class WakeScheduleTest {
    private static final Entry RESTING = new Entry(1, 2, "table", "mark");
    private static final SourceName ICEBERG = new SourceName("lake", "db.t");

    /** As it was stored at level 7. Never regenerate it. */
    private static final String WITH_A_VERSION = "544d41530128b52ffd00484801003a290a05fa86636174616c6f67436c616b65"
            + "847461626c654364622e748676657273696f6e417631fb01000009a1a43e";

    private final ObjectStore store = new MemoryStore();
    private final WakeSchedule schedule = new WakeSchedule(store);

    @Test
    void anEntryWithNoVersionIsStoredAsEarlierReleasesStoreIt() {
        StoredForm<SourceName> earlier = new StoredForm<>(new Envelope("TMAS", 1), SourceName.class);
        for (SourceName name : List.of(ICEBERG, SourceName.ofDelta("s3://lake/t"))) {
            schedule.add(RESTING, new Source(name, null));

            assertThat(store.get(location())).isEqualTo(earlier.encode(name));
            assertThat(schedule.sourceOf(RESTING).name()).isEqualTo(name);
            store.delete(List.of(location()));
        }
    }

    @Test
    void aStoredVersionIsRead() {
        schedule.add(RESTING, new Source(ICEBERG, "v1"));
        String location = location();
        store.delete(List.of(location));
        store.putIfAbsent(location, HexFormat.of().parseHex(WITH_A_VERSION));

        assertThat(schedule.sourceOf(RESTING)).isEqualTo(new Source(ICEBERG, "v1"));
    }

    private String location() {
        return store.list("catalog/", 1).getFirst().location();
    }
}
