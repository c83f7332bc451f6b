package io.tidemark.format.parquet.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.core.DamagedObjectException;
import io.tidemark.core.Envelope;
import io.tidemark.core.ReadCache;
import io.tidemark.core.SystemScheduler;
import io.tidemark.format.parquet.Binding;
import io.tidemark.format.parquet.ParquetSource;
import io.tidemark.store.MemoryStore;
import io.tidemark.store.Slice;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ExaminationTest {
    private static final int MIB = 1 << 20;

    private final MemoryStore store = new MemoryStore();
    private final byte[] bytes = new byte[17 * MIB];

    ExaminationTest() {
        new Random(1).nextBytes(bytes);
    }

    private ParquetSource source(String location, String etag) {
        store.put(location, bytes);
        int footer = Envelope.checksum(bytes, bytes.length - 8, 8);
        return new ParquetSource(location, bytes.length, etag, 8, footer, 1, Binding.BY_NAME);
    }

    private void changeOneByte(ParquetSource source) {
        bytes[100] ^= 1;
        store.put(source.location(), bytes);
    }

    private byte[] read(ParquetSource source) {
        try (SystemScheduler scheduler = new SystemScheduler()) {
            return RestoredFile.storeFor(store, new ReadCache(scheduler, MIB), source)
                    .read(new Slice(source.location(), 0, 4), source.etag());
        }
    }

    @Test
    void aRestoredFileOfOurOwnStoreReadsUnlessItsDigestDiffers() {
        ParquetSource released = source("incoming/t/a", "before the restore");
        ParquetSource digested = released.withIdentity("before the restore", ContentDigest.of(bytes));
        assertThat(read(released)).isEqualTo(read(digested)).isEqualTo(Arrays.copyOf(bytes, 4));

        changeOneByte(digested);

        assertThatThrownBy(() -> read(digested)).isInstanceOf(DamagedObjectException.class);
        assertThat(Examination.of(store, digested).likeness()).isEqualTo(Examination.Likeness.OTHER);
    }

    @Test
    void anS3EtagProvesTheBytesWhateverThePartsWere() {
        for (int partMib : List.of(5, 7, 8, 16, 17)) {
            MessageDigest parts = ContentDigest.algorithm("MD5");
            int count = 0;
            for (int start = 0; start < bytes.length; start += partMib * MIB, count++) {
                parts.update(md5(Arrays.copyOfRange(bytes, start, Math.min(bytes.length, start + partMib * MIB))));
            }
            assertProves(HexFormat.of().formatHex(parts.digest()) + "-" + count);
        }
        assertProves(HexFormat.of().formatHex(md5(bytes)));
    }

    private void assertProves(String etag) {
        assertThat(matches(etag)).as(etag).isTrue();
        bytes[100] ^= 1;
        assertThat(matches(etag)).as(etag).isFalse();
    }

    private boolean matches(String etag) {
        List<EtagRecipe> recipes = EtagRecipe.guess(etag, bytes.length);
        recipes.forEach(recipe -> recipe.update(bytes));
        return recipes.stream().anyMatch(EtagRecipe::matches);
    }

    private static byte[] md5(byte[] part) {
        return ContentDigest.algorithm("MD5").digest(part);
    }
}
