package io.tidemark.node.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TokensTest {
    private final AtomicLong nanos = new AtomicLong();
    private Path file;

    @BeforeEach
    void prepare(@TempDir Path folder) throws IOException {
        file = Files.writeString(folder.resolve("tokens"), "old\n");
    }

    @Test
    void aRequestWaitsForTheReadingThatAnotherHasBegun() throws Exception {
        CompletableFuture<Void> parsing = new CompletableFuture<>();
        CompletableFuture<Void> mayGoOn = new CompletableFuture<>();
        TokenFile<String> tokens = new TokenFile<>(
                file,
                line -> {
                    if (line.equals("new")) {
                        parsing.complete(null);
                        mayGoOn.join();
                    }
                    return line;
                },
                nanos::get);
        changeTo("new\n");
        Thread.ofPlatform().start(tokens::get);
        parsing.join();

        FutureTask<List<String>> second = new FutureTask<>(tokens::get);
        Thread asking = Thread.ofPlatform().start(second);
        await().until(() -> second.isDone() || asking.getState() == Thread.State.WAITING);
        mayGoOn.complete(null);

        assertThat(second.get()).containsExactly("new");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "# old\n", "a new token with spaces\n"})
    void theClustersLastTokenCanBeRevoked(String text) throws IOException {
        Tokens tokens = Tokens.from(file, nanos::get);
        changeTo(text);
        assertThat(tokens.identify("old")).isEmpty();
        assertThat(tokens.own()).isEqualTo("old");
    }

    @Test
    void aTokenHoldsForTheTablesThatAllItsLinesMatch() throws IOException {
        Files.writeString(file, "ana read a shipments, depot_*,a.b,x*y*y\nbo admin b a*\nbo read b\nbo write b *z\n");
        Tokens tokens = Tokens.of("cluster").withUsers(file, nanos::get);

        assertThat(Stream.of(
                                "shipments",
                                "shipments2",
                                "Shipments",
                                "depot_",
                                "depot_1",
                                "my_depot_1",
                                "a.b",
                                "axb",
                                "xy",
                                "xyy")
                        .filter(tokens.identify("a").orElseThrow()::sees))
                .containsExactly("shipments", "depot_", "depot_1", "a.b", "xyy");
        assertThat(Stream.of("a", "z", "az").filter(tokens.identify("b").orElseThrow()::sees))
                .containsExactly("az");
        Files.writeString(file, "ana read a shipments,\n");
        assertThatThrownBy(() -> Tokens.of("cluster").withUsers(file, nanos::get))
                .hasMessageContaining("line 1");
    }

    @Test
    void aFileThatWasEmptyForAMomentLocksNobodyOutAfterwards() throws IOException {
        Tokens tokens = Tokens.from(file, nanos::get);
        changeTo("");
        assertThat(tokens.identify("old")).isEmpty();
        Files.writeString(file, "old\n");
        assertThat(tokens.identify("old")).contains(Principal.CLUSTER);
    }

    @Test
    void aFileThatCannotBeReadAdmitsNobody() throws IOException {
        Files.writeString(file, "ana admin old\n");
        Tokens tokens = Tokens.of("cluster").withUsers(file, nanos::get);
        changeTo("");
        Files.delete(file);
        Files.createDirectory(file);
        assertThatThrownBy(() -> tokens.identify("old"))
                .isInstanceOfSatisfying(
                        TidemarkException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.UNAVAILABLE));
        assertThat(tokens.identify("cluster")).contains(Principal.CLUSTER);

        Files.delete(file);
        Files.writeString(file, "ana admin old\n");
        assertThat(tokens.identify("old")).isPresent();
    }

    private void changeTo(String text) throws IOException {
        Files.writeString(file, text);
        nanos.addAndGet(Duration.ofSeconds(1).toNanos());
    }
}
