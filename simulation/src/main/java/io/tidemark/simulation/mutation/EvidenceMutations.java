package io.tidemark.simulation.mutation;

import java.util.List;

/** The rules by which a sequencer believes neither a worker's word nor a wall clock. */
final class EvidenceMutations {
    static final List<Mutation> ALL = List.of(
            new Mutation(
                    "output-seen",
                    "A task's result counts only once the server has seen its outputs in the store",
                    "Take the worker's word",
                    new Edit("OutputCheck", "flaw == null ||", "true ||")),
            new Mutation(
                    "instant-age",
                    "An instant expires only after its retention has passed on monotonic clocks",
                    "Go by the wall clock alone",
                    new Edit("Cleanup", "ages.lastOlderThan(retention.instantSeconds(),", "ages.lastOlderThan(0,")),
            new Mutation(
                    "request-age",
                    "A request id is forgotten only after its period has passed on monotonic clocks",
                    "Go by the wall clock alone",
                    new Edit("Cleanup", "ages.lastOlderThan(retention.requestSeconds(),", "ages.lastOlderThan(0,")),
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
