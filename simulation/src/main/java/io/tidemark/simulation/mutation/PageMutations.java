package io.tidemark.simulation.mutation;

import java.util.List;

/** The rules that keep a list of files in pages the same as a plain one. */
final class PageMutations {
    static final List<Mutation> ALL = List.of(
            new Mutation(
                    "changed-while-packed",
                    "A file that changes while its page is packed stays loose",
                    "Go by the page",
                    new Edit("FileSet", "file.equals(page.fileAt(place)) ?", "true ?")),
            new Mutation(
                            "removed-while-packed",
                            "A packed file that a deletion removes while its page is packed again stays removed",
                            "Go by the page",
                            new Edit("FileSet", "removal != page.removedAt(place)", "false"))
                    .shownBy("FileSetTest#aRemoval*"),
            new Mutation(
                    "expired-while-packed",
                    "A file that expires while its page is packed stays expired",
                    "Go by the page",
                    new Edit("FileSet", "current = current.expiring(place);", "")),
            new Mutation(
                    "later-pages",
                    "A trim spares the pages that came after its checkpoint",
                    "Delete all that it does not name",
                    new Edit("CheckpointPages", "&& hasCome(name)", "")),
            new Mutation(
                    "adopted-debt",
                    "The files of a take-in in steps become debt",
                    "Adopt them as covered",
                    new Edit("Draft", "coverage.plusDebt(firstId, files.nextId())", "coverage")),
            new Mutation(
                            "staged-receipts",
                            "A commit whose receipts are in a run cannot be repeated under another id",
                            "Forget the run",
                            new Edit("StagedParts", "if (receipts != null) {", "if (false) {"))
                    .after(new Edit("StagedCommit", "MOST_PAGES_OF_RECEIPTS = 4", "MOST_PAGES_OF_RECEIPTS = 0")),
            new Mutation(
                    "stored-requests",
                    "A repeated request finds its receipt in the runs on the store",
                    "Ask only the state",
                    new Edit(
                            "PastRequests",
                            "return knowing(claim.recentNames()).judge(claim);",
                            "return state.ledger().judge(claim);")),
            new Mutation(
                    "stored-requests-read-back",
                    "Receipts of requests leave the state only once their run has been read back",
                    "Believe the puts",
                    new Edit(
                            "RunOfRequests",
                            "List.of(location, Twins.of(location)).forEach(written::requireWhole);",
                            "")),
            new Mutation(
                            "stored-while-loading",
                            "A commit is judged again if receipts have moved to the store since",
                            "Go by the first judgment",
                            new Edit("Ledger", "!runsOfRecent().isEmpty() && heldFrom() > judgedAt + 1", "false"))
                    .after(
                            new Edit(
                                    "Commit",
                                    "ifRecorded.run();",
                                    "ifRecorded.run(); term.scheduler().after(Duration.ofSeconds(10), () -> term.sequencer().submit(committed, Duration.ZERO));")),
            new Mutation(
                    "page-twin",
                    "A page's twin stands in for it",
                    "Read only the page",
                    new Edit("PageStore", "read(first + TWIN, keys)", "read(first, keys)")));

    private PageMutations() {}
}
