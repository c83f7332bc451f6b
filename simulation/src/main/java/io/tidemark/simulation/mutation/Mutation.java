package io.tidemark.simulation.mutation;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The product with one rule taken out.
 *
 * @param groundwork takes out whatever else keeps the rule from being needed, and must do no harm by itself
 * @param test the scripted test that notices, for a fault that random runs do not have
 */
record Mutation(
        String name,
        String rule,
        String change,
        List<Edit> edits,
        List<Edit> groundwork,
        @Nullable String test) {
    Mutation(String name, String rule, String change, Edit... edits) {
        this(name, rule, change, List.of(edits), List.of(), null);
    }

    Mutation after(Edit... groundwork) {
        return new Mutation(name, rule, change, edits, List.of(groundwork), test);
    }

    Mutation shownBy(String scripted) {
        return new Mutation(name, rule, change, edits, groundwork, scripted);
    }

    List<Edit> allEdits() {
        return Stream.concat(groundwork.stream(), edits.stream()).toList();
    }
}
