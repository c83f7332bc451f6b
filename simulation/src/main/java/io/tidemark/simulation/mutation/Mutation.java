package io.tidemark.simulation.mutation;

import java.util.List;
import java.util.stream.Stream;

/**
 * The product with one rule taken out.
 *
 * @param groundwork takes out whatever else keeps the rule from being needed, and must do no harm by itself
 */
record Mutation(String name, String rule, String change, List<Edit> edits, List<Edit> groundwork) {
    Mutation(String name, String rule, String change, Edit... edits) {
        this(name, rule, change, List.of(edits), List.of());
    }

    Mutation after(Edit... groundwork) {
        return new Mutation(name, rule, change, edits, List.of(groundwork));
    }

    List<Edit> allEdits() {
        return Stream.concat(groundwork.stream(), edits.stream()).toList();
    }
}
