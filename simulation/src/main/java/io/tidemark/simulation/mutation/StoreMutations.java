package io.tidemark.simulation.mutation;

import java.util.List;
import java.util.stream.Stream;

/** The rules for data and upload stores that are away or lost. */
final class StoreMutations {
    private static final Edit ALWAYS_SEVERAL = new Edit("RandomRun", "dice.chance(SHARE_WITH_SEVERAL_STORES)", "true");

    static final List<Mutation> ALL = Stream.of(
                    new Mutation(
                            "store-claim",
                            "An object is missing only if its store still has its claim",
                            "Believe the store",
                            new Edit("WatchedStore", "return !doubtsAbsence ? read", "return read != null ? read")),
                    new Mutation(
                            "twins-apart",
                            "An object and its twin lie in two stores",
                            "Take any name",
                            new Edit("StoreHealth", "crowds(one, Twins.of(one))", "false")),
                    new Mutation(
                            "twin-of-rows",
                            "With several stores the keys of rows have a twin too",
                            "Upload them once",
                            new Edit("Twins", "? List.of(location, of(location))", "? List.of(location)")),
                    new Mutation(
                            "retire-objection",
                            "A store that a node reaches is not retired",
                            "Go by the operator's view",
                            new Edit("Retirements", "if (proposed != null)", "if (false)")),
                    new Mutation(
                            "retire-lease",
                            "A node uses a store only while it knows that it is not retired",
                            "Go by what it last saw",
                            new Edit("Retirements", "ofANode && age.compareTo(LEASE) >= 0", "false")),
                    new Mutation(
                            "retire-wait",
                            "A retirement is done only once every lease has ended",
                            "Return at once",
                            new Edit("Retirements", "scheduler.sleep(TIME_TO_LEARN);", "")))
            .map(mutation -> mutation.after(ALWAYS_SEVERAL))
            .toList();

    private StoreMutations() {}
}
