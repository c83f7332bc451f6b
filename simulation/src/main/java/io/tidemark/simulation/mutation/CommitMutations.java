package io.tidemark.simulation.mutation;

import java.util.List;

/** The rules that let a commit do without a fresh read, and without a look at its keys. */
final class CommitMutations {
    static final List<Mutation> ALL = List.of(
            new Mutation(
                            "own-term",
                            "A commit that was prepared with no fresh read is recorded only in that term",
                            "Pass it to the successor",
                            new Edit("NewPartitions", "checked.commit.onlyInTermOf(table)", "checked.commit"))
                    .shownBy("UncheckedCommitTest#aSuccessorRecordsNothing*"),
            new Mutation(
                            "own-term-rejection",
                            "Only a fresh state can reject a commit's files",
                            "Go by the known one",
                            new Edit("NewPartitions", "checked = bindAny(", "checked = check("))
                    .shownBy("UncheckedCommitTest#aFileThatFitsOnly*"),
            new Mutation(
                            "keys-from-their-file",
                            "Keys that nobody has seen in the store name the file that has them too",
                            "Believe the put",
                            new Edit("FileParts", "keys.count(), false, standIn)", "keys.count())"))
                    .shownBy("UncheckedCommitTest#keysThatTheStoreDropped*"));

    private CommitMutations() {}
}
