package io.tidemark.store;

import static io.tidemark.store.Failures.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.ErrorCode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderStoreTest extends StoreContract {
    @Override
    ObjectStore open(Path folder) {
        return new FolderStore(folder.resolve("new/store"));
    }

    @Test
    void readsButNeverChangesFilesTakenInPlace(@TempDir Path lake) throws IOException {
        Path file = Files.write(Files.createDirectory(lake.resolve("day=1 %")).resolve("a+b.parquet"), bytes(10));
        String uri = file.toUri().toString();
        assertThat(names(lake.toUri().toString(), 9)).containsExactly(uri);
        assertFails(ErrorCode.INVALID, "only read", () -> store.delete(List.of(uri)));
        assertFails(ErrorCode.INVALID, "only read", () -> store.put(uri, bytes(1)));
        assertThat(store.get(uri)).isEqualTo(bytes(10));
    }

    @Test
    void givesUrisThatOtherProgramsCanOpen() throws IOException {
        store.put("tables/a b", bytes(3));
        assertThat(Files.readAllBytes(Path.of(URI.create(store.uriOf("tables/a b")))))
                .isEqualTo(bytes(3));
        assertThat(store.uriOf("absent/")).endsWith("/new/store/absent/");
    }

    @Test
    void removesTheEmptiedFoldersOfALogsTermsAndNoOthers(@TempDir Path root) {
        ObjectStore folder = new FolderStore(root);
        List<String> keys = List.of("log/t/terms/1/2/slot", "log/t/pages/1/page");
        keys.forEach(key -> folder.put(key, bytes(1)));
        folder.put("log/t/terms/3/4/slot", bytes(1));

        folder.delete(keys);

        assertThat(root.resolve("log/t/terms/1")).doesNotExist();
        assertThat(root.resolve("log/t/terms/3/4/slot")).exists();
        assertThat(root.resolve("log/t/pages/1")).isEmptyDirectory();
        folder.put(keys.get(0), bytes(2));
        assertThat(folder.get(keys.get(0))).isEqualTo(bytes(2));
    }

    @Test
    void aListingSeesAnObjectOrTheOneThatReplacesIt() {
        store.put("series/0", bytes(1));
        CompletableFuture<?> replacing = CompletableFuture.runAsync(() -> {
            for (int next = 1; next < 300; next++) {
                store.put("series/" + next, bytes(1));
                store.delete(List.of("series/" + (next - 1)));
            }
        });
        int empty = 0;
        while (!replacing.isDone()) {
            empty += names("series/", 1).isEmpty() ? 1 : 0;
        }
        replacing.join();
        assertThat(empty).isZero();
    }
}
