package io.tidemark.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.store.Slice;
import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpoolTest {
    @Test
    void anUploadHasNoNameOnTheDiskThatAKillCouldLeave(@TempDir Path dir) {
        byte[] upload = new byte[500_000];
        new Random(1).nextBytes(upload);
        try (Spool spool = new Spool(Optional.of(dir))) {
            byte[] middle = spool.hold(new ByteArrayInputStream(upload), (store, location) -> {
                assertThat(dir.resolve("spool")).isEmptyDirectory();
                assertThat(store.get(location)).isEqualTo(upload);
                return store.read(new Slice(location, 7, 300_000));
            });
            assertThat(middle).isEqualTo(Arrays.copyOfRange(upload, 7, 300_007));
        }
    }
}
