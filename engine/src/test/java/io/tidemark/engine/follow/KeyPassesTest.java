package io.tidemark.engine.follow;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.core.SystemScheduler;
import io.tidemark.engine.source.SourceFile;
import io.tidemark.timeline.state.Provenance;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyPassesTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 7})
    void eachKeyComesOnceAndNoPassIsLargeWhateverTheWriterCounted(int files) {
        List<Deletion> deletions = IntStream.range(0, files)
                .mapToObj(step -> new Deletion(
                        new SourceFile("f" + step, 0, 0, new Provenance(step, ""), Map.of(), null),
                        step,
                        Deletion.Role.ADDED))
                .toList();
        List<String> seen = new ArrayList<>();
        KeyPasses passes = new KeyPasses(
                (deletion, visitor) -> IntStream.range(0, 100)
                        .forEach(i -> visitor.visit(i, Arrays.copyOf(new byte[] {(byte) i}, 1_000), 0, 1_000)),
                30_000,
                parts -> {
                    assertThat(parts.stream()
                                    .mapToInt(part -> part.keys().size())
                                    .sum())
                            .isLessThanOrEqualTo(30);
                    parts.forEach(part ->
                            part.keys().forEach(key -> seen.add(part.deletion().step() + "/" + key[0])));
                });
        try (SystemScheduler scheduler = new SystemScheduler()) {
            passes.readAtOnce(deletions, scheduler, 4);
        }
        assertThat(seen).hasSize(100 * files).doesNotHaveDuplicates();
    }
}
