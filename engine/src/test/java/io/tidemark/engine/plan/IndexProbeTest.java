package io.tidemark.engine.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.lookup.Condition;
import io.tidemark.format.key.KeyEncoder;
import io.tidemark.format.run.IndexSpec;
import io.tidemark.format.run.IndexTerms;
import io.tidemark.format.run.Layout;
import io.tidemark.format.schema.Column;
import io.tidemark.format.schema.Type;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IndexProbeTest {
    private static final Column DEPOT = new Column(1, "depot", Type.Primitive.STRING, false);
    private static final Column ID = new Column(2, "id", Type.Primitive.UUID, false);
    private static final IndexSpec INDEX = new IndexSpec(1, Layout.SORTED, List.of(DEPOT, ID));

    @Test
    void aFilterOnTheFirstColumnFindsEveryValueOfTheLast() {
        for (Filter.Comparison filter : List.of(
                Filter.Comparison.oneOf(IndexTerms.of(List.of(DEPOT)), List.of("a")),
                Filter.Comparison.to(IndexTerms.of(List.of(DEPOT)), "a", true))) {
            assertThat(finds(filter, "a", new UUID(-1, -1))).isTrue();
            assertThat(finds(filter, "a0", new UUID(0, 0))).isFalse();
        }
    }

    @Test
    void whateverMultipliesTheKeysIsLeftOutOnceTheyDoNotFit() {
        Column note = new Column(3, "note", Type.Primitive.STRING, false);
        List<Object> texts =
                IntStream.range(0, 500).<Object>mapToObj(String::valueOf).toList();
        Filter.Comparison depots = Filter.Comparison.oneOf(IndexTerms.of(List.of(DEPOT)), texts);
        String longText = "x".repeat(10_000);
        for (Filter.Comparison second : List.of(
                Filter.Comparison.oneOf(IndexTerms.of(List.of(note)), texts),
                Filter.Comparison.oneOf(IndexTerms.of(List.of(note)), List.of(longText)),
                Filter.Comparison.prefix(IndexTerms.of(List.of(note)), longText),
                Filter.Comparison.from(IndexTerms.of(List.of(note)), longText, true))) {
            IndexSpec sorted = new IndexSpec(1, Layout.SORTED, List.of(DEPOT, note));
            List<Filter.Comparison> both = List.of(depots, second);

            assertThat(IndexProbe.of(sorted, both, 1 << 30).orElseThrow().answered())
                    .hasSize(2);
            assertThat(IndexProbe.of(sorted, both, 1 << 20).orElseThrow().answered())
                    .containsExactly(depots);
            assertThat(IndexProbe.of(sorted, both, 1 << 10)).isEmpty();
            assertThat(IndexProbe.of(new IndexSpec(2, Layout.HASH, List.of(DEPOT, note)), both, 1 << 20))
                    .isEmpty();
        }
    }

    private static boolean finds(Filter.Comparison filter, Object... row) {
        byte[] key = new KeyEncoder(INDEX.columns()).encode(row);
        Condition.Encoded ranges = (Condition.Encoded) IndexProbe.of(INDEX, List.of(filter), Long.MAX_VALUE)
                .orElseThrow()
                .condition();
        return ranges.ranges().stream().anyMatch(range -> range.contains(key, 0, key.length));
    }
}
