package io.tidemark.bench.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidemark.bench.rig.ImitatedS3;
import io.tidemark.bench.rig.Requests;
import io.tidemark.bench.rig.RigOptions;
import io.tidemark.bench.workload.TableShape;
import io.tidemark.bench.workload.Traffic;
import io.tidemark.bench.workload.Workload;
import io.tidemark.core.SystemScheduler;
import io.tidemark.core.TidemarkException;
import io.tidemark.minio.MinioServer;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Stores;
import java.io.ByteArrayOutputStream;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class LakeTest {
    private static final int ROWS = 1024;
    private static final TableShape SHAPE =
            new TableShape(5, 12 * ROWS, ROWS, TableShape.Width.CUSTOMER, TableShape.Key.SHIPMENT, TableShape.Ids.UUID);

    private final SystemScheduler scheduler = new SystemScheduler();
    private ImitatedS3 s3;
    private Lake lake;
    private ObjectStore asClustersSeeIt;

    @BeforeEach
    void start() {
        assumeTrue(MinioServer.isRequiredOrInstalled());
        s3 = new ImitatedS3(new RigOptions(), scheduler);
        lake = new Lake(s3, scheduler, SHAPE);
        asClustersSeeIt = Stores.openPlain(s3.addressOf(ImitatedS3.LAKE));
    }

    @AfterEach
    void stop() {
        if (s3 != null) {
            asClustersSeeIt.close();
            s3.close();
        }
        scheduler.close();
    }

    @Test
    void aFileThatSharesItsPayloadIsByteForByteWhatTheWriterMakesOfItsRows() {
        Workload workload = new Workload(SHAPE, Traffic.NONE);
        String key = lake.keyOf(lake.firstFiles().get(7).location());
        ByteArrayOutputStream whole = new ByteArrayOutputStream();
        StockParquet.SPARK.write(
                whole,
                StockParquet.SPARK.schemaOf(workload.rows().columns()),
                LongStream.range(7 * ROWS, 8 * ROWS).mapToObj(workload::row),
                StockParquet.ROW_GROUP_BYTES * ROWS / Lake.CUSTOMER_ROWS_PER_FILE);

        assertThat(WrittenFile.of(key, whole.toByteArray()).footer().getRow_groups())
                .hasSizeGreaterThan(2);
        assertThat(key).startsWith("data/2027-01-04/");
        assertThat(asClustersSeeIt.get(key)).isEqualTo(whole.toByteArray());
        // A request is counted once its bytes have been sent.
        await().untilAsserted(() -> assertThat(s3.requests(Lake.Part::of).get(Lake.Part.FIRST_FILES))
                .isEqualTo(new Requests(1, 0, 0, whole.size(), 0)));
        List<ObjectInfo> listed = asClustersSeeIt.list("data/", 100);
        assertThat(listed.stream().mapToLong(ObjectInfo::size).sum()).isEqualTo(lake.firstBytes());
    }

    @Test
    void aFolderThatIsAskedTooOftenAnswersSlowDown() {
        s3.limitPrefixes(_ -> 1);

        scheduler.map(
                Collections.nCopies(12, lake.keyOf(lake.firstFiles().get(0).location())), 12, key -> {
                    try {
                        return asClustersSeeIt.stat(key).isPresent();
                    } catch (TidemarkException refusedEachTime) {
                        return false;
                    }
                });

        assertThat(s3.requests(Lake.Part::of).get(Lake.Part.FIRST_FILES).throttled())
                .isPositive();
    }
}
