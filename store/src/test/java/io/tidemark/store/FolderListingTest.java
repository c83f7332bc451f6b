package io.tidemark.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderListingTest {
    @TempDir
    Path root;

    static final class Lister {
        public static void main(String[] arguments) {
            System.out.println("Listed "
                    + new FolderStore(Path.of(arguments[0])).list("a/", 10).size());
        }

        private Lister() {}
    }

    @Test
    void aShortListingOfALongFolderFitsASmallHeap() throws IOException {
        Path folder = Files.createDirectories(root.resolve("a"));
        for (int i = 0; i < 40_000; i++) {
            Files.createFile(folder.resolve(i + "x".repeat(240)));
        }

        Process lister = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-Xmx20m",
                        "-XX:+UseSerialGC",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Lister.class.getName(),
                        root.toString())
                .redirectErrorStream(true)
                .start();

        assertThat(new String(lister.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                .contains("Listed 10");
    }

    @Test
    void itsFirstNamesMayBeEmptyFoldersOrSortLaterAsFolders() throws IOException {
        Files.createFile(Files.createDirectories(root.resolve("a/b")).resolve("last"));
        for (int i = 0; i < 3_000; i++) {
            Files.createDirectories(root.resolve("a/b-" + i));
        }
        Files.createFile(root.resolve("a/b.first"));
        FolderStore store = new FolderStore(root);

        assertThat(store.list("a/", 1)).map(ObjectInfo::location).isEqualTo(List.of("a/b.first"));
        assertThat(store.list("a/", 5)).map(ObjectInfo::location).isEqualTo(List.of("a/b.first", "a/b/last"));
    }
}
