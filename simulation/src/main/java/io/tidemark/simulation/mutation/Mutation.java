package io.tidemark.simulation.mutation;

import java.util.List;

/** The product with one rule taken out. */
record Mutation(String name, String rule, String change, List<Edit> edits) {
    Mutation(String name, String rule, String change, Edit... edits) {
        this(name, rule, change, List.of(edits));
    }
}
