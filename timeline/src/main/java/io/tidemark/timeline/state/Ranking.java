package io.tidemark.timeline.state;

import io.tidemark.core.Since;
import io.tidemark.format.schema.Rank;
import java.util.stream.Stream;
import org.pcollections.TreePMap;

/**
 * What a table with {@code latest_by} keeps beside its rows.
 *
 * @param greatest no row has ever had a greater rank
 * @param markers by the instant of their last delete. They last as long as its request is remembered.
 */
@Since(6)
public record Ranking(long greatest, TreePMap<Long, MarkerRun> markers) {
    static final Ranking EMPTY = new Ranking(Rank.LEAST, TreePMap.empty());

    public Ranking with(TreePMap<Long, MarkerRun> changed) {
        return new Ranking(greatest, changed);
    }

    public Stream<String> locations() {
        return markers.values().stream().flatMap(run -> Stream.ofNullable(run.location()));
    }
}
