package io.tidemark.simulation.mutation;

import java.util.List;

/** The rules by which a sequencer believes neither a worker's word nor a wall clock. */
final class EvidenceMutations {
    /** No seed takes in the tens of thousands of files that the product waits for. */
    private static final Edit EARLY_ARCHIVING = new Edit("ReceiptArchiver", "BATCH = 1 << 15", "BATCH = 1");

    static final List<Mutation> ALL = List.of(
            new Mutation(
                    "output-seen",
                    "A task's result counts only once the server has seen its outputs in the store",
                    "Take the worker's word",
                    new Edit("OutputCheck", "flaw == null ||", "true ||")),
            new Mutation(
                    "inputs-kept",
                    "A compaction's inputs stay for as long as its output is missing or damaged",
                    "Expire them regardless",
                    new Edit("RetentionInquiry", "new Replacements(term.node(), state).limit(oldEnough)", "oldEnough")),
            new Mutation(
                    "output-read",
                    "To know that, the sequencer reads every row of the output",
                    "Look only at its length",
                    new Edit("cleanup/Replacements", ".or(() -> damageOf(source))", "")),
            new Mutation(
                    "checkpoint-seen",
                    "The log is trimmed only to a checkpoint that was seen in the store",
                    "Take the put's reply for proof",
                    new Edit("CheckpointParts", "Envelope.isIntact(store.get(location))", "true")),
            new Mutation(
                    "swept-behind-checkpoint",
                    "An object goes only once a checkpoint does without it",
                    "Sweep though the checkpoint has failed",
                    new Edit("TableJobs", "!Reserve.isFull(e)", "false")),
            new Mutation(
                    "successors-read",
                    "A record of deletes goes only once those that replace it have been read",
                    "Read none",
                    new Edit("repair/Successors", "read.run(term.node())", "{}")),
            new Mutation(
                    "held-keys-read",
                    "Keys that are moved are read back before their originals go",
                    "Take the put's reply for proof",
                    new Edit("HeldKeys", "term.node().store().get(location)", "bytes")),
            new Mutation(
                            "receipts-read",
                            "So are receipts that move to the store",
                            "Take the put's reply for proof",
                            new Edit("ReceiptArchiver", "written.requireWhole();", ""))
                    .after(EARLY_ARCHIVING),
            new Mutation(
                            "receipts-asked",
                            "A file whose receipt has moved there still commits only once",
                            "Ask only the state",
                            new Edit("TakenFiles", "runs.isEmpty() || files.isEmpty()", "true"))
                    .after(EARLY_ARCHIVING),
            new Mutation(
                            "receipts-named",
                            "Cleanup spares those receipts",
                            "Leave them out of what a state names",
                            new Edit("NamedObjects", "everyRun().stream()", "everyRun().stream().limit(0)"))
                    .after(EARLY_ARCHIVING),
            new Mutation(
                    "give-up-word",
                    "A file is given up only if the sequencer cannot read it either",
                    "Take the workers' word",
                    new Edit("LossInquiry", "!isDenied(state, file, suspects)", "true")),
            new Mutation(
                    "give-up-denial",
                    "A denial counts as a loss only once it has lasted a minute",
                    "Believe the first look",
                    new Edit("ReadFaults", "if (known ||", "if (patience == Patience.OF_A_LOSS || known ||")),
            new Mutation(
                            "repair-may-pass",
                            "A plain repair replaces no vector that the store only fails to give",
                            "Replace it, and expire the instants before",
                            new Edit("LossInquiry", "ReadFaults::mayComeBack", "_ -> false"))
                    .shownBy("UnreadableObjectTest#aPlainRepairExpiresNothing*"),
            new Mutation(
                    "instant-age",
                    "An instant expires only after its retention has passed on monotonic clocks",
                    "Go by the wall clock alone",
                    new Edit(
                            "RetentionInquiry",
                            "ages.lastOlderThan(retention.instantSeconds(),",
                            "ages.lastOlderThan(0,")),
            new Mutation(
                    "request-age",
                    "A request id is forgotten only after its period has passed on monotonic clocks",
                    "Go by the wall clock alone",
                    new Edit(
                            "RetentionInquiry",
                            "ages.lastOlderThan(retention.requestSeconds(),",
                            "ages.lastOlderThan(0,")),
            new Mutation(
                    "scratch-named",
                    "Erasure in a running build spares the pieces that the build keeps",
                    "Delete all that it has written",
                    new Edit("BuildScratch", "!needed.contains(location)", "true")),
            new Mutation(
                    "scratch-halted",
                    "A build's scratch is judged only once its jobs can record nothing more",
                    "Let them run on",
                    new Edit("Backfills", "jobsOf(indexId).forEach(Job::interrupt);", ""),
                    new Edit("Backfills", "() -> jobsOf(indexId).isEmpty()", "() -> true")));

    private EvidenceMutations() {}
}
