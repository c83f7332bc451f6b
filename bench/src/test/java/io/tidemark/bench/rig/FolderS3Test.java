package io.tidemark.bench.rig;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.MissingObjectException;
import io.tidemark.core.SystemScheduler;
import io.tidemark.store.ObjectInfo;
import io.tidemark.store.ObjectStore;
import io.tidemark.store.Slice;
import io.tidemark.store.StoreProbe;
import io.tidemark.store.Upload;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderS3Test {
    private final SystemScheduler scheduler = new SystemScheduler();
    private ImitatedS3 s3;
    private ObjectStore store;

    @BeforeEach
    void start(@TempDir Path dir) {
        RigOptions options = new RigOptions();
        options.listen = "127.0.0.1:0";
        options.dir = dir;
        s3 = new ImitatedS3(options, scheduler);
        store = s3.lake();
    }

    @AfterEach
    void stop() {
        s3.close();
        scheduler.close();
    }

    @Test
    void passesTheProbeOfAServerAndKeepsNothingOfIt() {
        StoreProbe.check(store, scheduler);

        assertThat(store.list("probe/", 9)).isEmpty();
    }

    @Test
    void readsAcrossThePartsOfAnUpload() {
        byte[] bytes = new byte[17 << 20];
        new Random(1).nextBytes(bytes);
        try (Upload upload = store.upload("tables/t/large")) {
            upload.write(bytes, 0, bytes.length);
            upload.finish();
        }
        int from = (16 << 20) - 5;

        assertThat(store.read(new Slice("tables/t/large", from, 10)))
                .isEqualTo(Arrays.copyOfRange(bytes, from, from + 10));
        s3.forget(path -> path.endsWith("/large"));
        assertThatThrownBy(() -> store.get("tables/t/large")).isInstanceOf(MissingObjectException.class);
    }

    @Test
    void listsPastOnePage() {
        List<String> keys =
                IntStream.range(1000, 2002).mapToObj(i -> "many/" + i).toList();
        scheduler.map(keys, 4, key -> store.putIfAbsent(key, new byte[0]));
        store.put("other/key", new byte[1]);

        assertThat(store.list("many/", 5000)).map(ObjectInfo::location).isEqualTo(keys);
        assertThat(store.listAfter("many/", "many/1500", 1))
                .map(ObjectInfo::location)
                .containsExactly("many/1501");
        assertThat(store.stat("many/1000").orElseThrow().size()).isZero();
    }
}
