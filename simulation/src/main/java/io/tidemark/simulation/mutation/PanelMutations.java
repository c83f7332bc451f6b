package io.tidemark.simulation.mutation;

import java.util.List;

/** The rules by which reads are fresh: by default with no clock, and under {@code --trust-clocks} with no request to the store. */
final class PanelMutations {
    static final List<Mutation> ALL = List.of(
            new Mutation(
                            "clocks-distrusted",
                            "A default read asks the store",
                            "Have every node trust its clocks",
                            new Edit("PanelService", "node.trustsClocks() && !storeIsNear", "!storeIsNear"),
                            new Edit("Panelist", "trustsClocks = node.trustsClocks()", "trustsClocks = true"))
                    .shownBy("DefaultReadsTest#serversWhoseMachinesWereAllSuspended*"),
            new Mutation(
                            "panel-honoured",
                            "A server that asks no panel still tells one that others ask",
                            "Tell it only under the option",
                            new Edit(
                                    "LogEnd",
                                    "() -> service.announcer.announce(tableId, slot);",
                                    "() -> { if (service.asksPanel) { service.announcer.announce(tableId, slot); } };"))
                    .shownBy("PanelTest#aServerThatTrustsNoClock*"),
            new Mutation(
                            "lag-bounded",
                            "A read that allows a lag asks once its last answer is that old",
                            "Ask only once",
                            new Edit("LogEnd", "age.compareTo(lag) >= 0", "confirmed == null"))
                    .shownBy("DefaultReadsTest#aReadThatAllowsALag*"),
            new Mutation(
                    "fence-announced",
                    "A new sequencer tells a panelist before it acknowledges anything",
                    "Tell nobody",
                    new Edit("Timeline", "view.announce(durable.slot()).run();", "")),
            new Mutation(
                    "reading-announced",
                    "A server tells a panelist of what it found in the store before it shows that",
                    "Tell only of fences",
                    new Edit("NumberedReader", "announce(from.slot() + batches.size())", "announce(0)"),
                    new Edit("NumberedReader", "announce(reached.slot() + batches.size())", "announce(0)")),
            new Mutation(
                    "whole-panel",
                    "A read hears from every panelist",
                    "Do without those that are silent",
                    new Edit("LogEnd", "whole && heard.size() == replies.size()", "heard.containsKey(sequencer)"),
                    new Edit("LogEnd", "leased == panel.seats().size()", "leased > 0")),
            new Mutation(
                    "sequencer-asked",
                    "A read reaches the last slot that the sequencer has published",
                    "Go by the panel alone",
                    new Edit("LogEnd", "heard.get(leader.url())", "heard.get(tableId)")),
            new Mutation(
                    "new-panel-reads-store",
                    "A table is read from the store once under each new panel",
                    "Believe a new panel at once",
                    new Edit("LogEnd", "readSinceGeneration.get() == panel.generation()", "timeline.loaded()")),
            new Mutation(
                    "panel-sealed",
                    "A panelist is told of its panel's end before the next begins",
                    "Leave that to the leases",
                    new Edit("Panelist", "seal(seal.generation())", "seal(0)")),
            new Mutation(
                    "seat-leased",
                    "A panelist that has not lately seen the store vouches for nothing",
                    "Let no lease run out",
                    new Edit("SeatLease", "last.at.age(scheduler).compareTo(LENGTH) < 0", "true")),
            new Mutation(
                    "lease-awaited",
                    "A server that can reach no panelist waits for their leases",
                    "Go on at once",
                    new Edit("Announcer", "step <= STEPS_PER_LEASE", "step < 0")));

    private PanelMutations() {}
}
