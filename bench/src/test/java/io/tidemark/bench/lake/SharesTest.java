package io.tidemark.bench.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.bench.rig.ImitatedS3;
import io.tidemark.bench.rig.RigOptions;
import io.tidemark.bench.rig.SmallServer;
import io.tidemark.bench.workload.TableShape;
import io.tidemark.core.SystemScheduler;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Stores;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.DataFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import picocli.CommandLine;

/** Only Linux has many loopback addresses, which stand for machines here. */
@EnabledOnOs(OS.LINUX)
class SharesTest {
    private static final TableShape SHAPE = shapeOf(5);

    @Test
    void theSharesOfTwoMachinesAreTheWholeLake() {
        long pid = ProcessHandle.current().pid();
        String network = "127." + (1 + pid / 256 % 250) + "." + pid % 256;
        List<String> machines = List.of(network + ".2:19000", network + ".3:19000");
        try (SystemScheduler scheduler = new SystemScheduler();
                ImitatedS3 one = storeAt(machines.get(0), scheduler);
                ImitatedS3 two = storeAt(machines.get(1), scheduler);
                SmallServer _ = serve(one, scheduler, machines.get(0), 1);
                SmallServer _ = serve(two, scheduler, machines.get(0), 9)) {
            Lake lake = new Lake(one, new Shares(scheduler, machines), SHAPE);

            assertThat(lake.folderUris()).hasSize(2);
            DataFile file = lake.firstFiles().get(1);
            assertThat(file.location()).contains("/part-1-");
            URI uri = URI.create(file.location());
            try (ObjectStore bucket = Stores.openPlain(two.addressOf(uri.getAuthority()))) {
                byte[] whole = bucket.get(uri.getPath().substring(1));
                assertThat(file.fileSizeInBytes()).isEqualTo(whole.length);
                assertThat(WrittenFile.of("", whole).footer().getNum_rows()).isEqualTo(256);
            }
            assertThatThrownBy(() -> new Lake(one, new Shares(scheduler, machines.subList(0, 1)), SHAPE))
                    .hasMessageContaining("each of the 4 files");
            assertThatThrownBy(() -> new Lake(one, new Shares(scheduler, machines), shapeOf(6)))
                    .hasMessageContaining("the same --seed");
        }
    }

    private static TableShape shapeOf(long seed) {
        return new TableShape(
                seed, 4 * 256, 256, TableShape.Width.CUSTOMER, TableShape.Key.SHIPMENT, TableShape.Ids.UUID);
    }

    private static ImitatedS3 storeAt(String address, SystemScheduler scheduler) {
        return new ImitatedS3(CommandLine.populateCommand(new RigOptions(), "--listen", address), scheduler);
    }

    private static SmallServer serve(ImitatedS3 s3, SystemScheduler scheduler, String dealer, int mostFiles) {
        CompletableFuture<List<DataFile>> written = new CompletableFuture<>();
        SmallServer server = Shares.serve(s3, SHAPE, written);
        written.complete(Lake.writeShare(s3, scheduler, SHAPE, Shares.numbersFrom(dealer, mostFiles)));
        return server;
    }
}
