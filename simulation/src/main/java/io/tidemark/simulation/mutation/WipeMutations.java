package io.tidemark.simulation.mutation;

import java.util.List;

/** The rules that keep a write from wiping values which it does not mention. */
final class WipeMutations {
    static final List<Mutation> ALL = List.of(
            new Mutation(
                    "wipe-search",
                    "A commit that lacks a column searches the table for values that it would wipe",
                    "Skip the search",
                    new Edit("WipeGuard", "new ReplacedValues(reader.source().fresh(), reader).search(open);", "")),
            new Mutation(
                    "wipe-rivals",
                    "Such a commit also checks those that were queued during its search",
                    "Pass them over",
                    new Edit("WipeGuard", "rival -> check(rival, open)", "rival -> {}")),
            new Mutation(
                            "append-rivals",
                            "An append that may replace no row is compared with the commits in the sequencer's queue",
                            "Compare it only with the decided ones",
                            new Edit("UnwrittenKeys", "Stream.concat(decided, keysOf(rivals))", "decided"))
                    .shownBy("UnwrittenKeysTest#aRivalThatIsNot*"),
            new Mutation(
                            "append-late-delete",
                            "A statement that has read the table is refused by a settled delete after its server's check",
                            "Compare it only with the deletes in the tail",
                            new Edit(
                                    "UnwrittenKeys",
                                    "new DeletesSince(readers, now, compared).readHashes(compare);",
                                    ""))
                    .shownBy("UnwrittenKeysTest#aRewrite*"),
            new Mutation(
                            "append-late-import",
                            "An append that may replace no row is refused by a first import after its last check of keys",
                            "Let it pass",
                            new Edit(
                                    "SnapshotTerms",
                                    "if (keysComparedThrough != null) {",
                                    "if (keysComparedThrough != null && id < 0) {"))
                    .shownBy("UnwrittenKeysTest#aFirstImport*"));

    private WipeMutations() {}
}
