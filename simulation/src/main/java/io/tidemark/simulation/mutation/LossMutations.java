package io.tidemark.simulation.mutation;

import java.util.List;

/** The rules that keep a lost object from being taken for "none". */
final class LossMutations {
    static final List<Mutation> ALL = List.of(
            new Mutation(
                    "witness-written",
                    "Each slot gets a witness",
                    "Write none",
                    new Edit("WitnessWriter", "witness.note(slot);", "")),
            new Mutation(
                    "witness-read",
                    "A log that ends before its witness is damaged",
                    "Ignore the witness",
                    new Edit("LossCheck", "log.witness().highest()", "0")),
            new Mutation(
                    "lost-boundary",
                    "A checkpoint shows a trim whose boundary was lost",
                    "Go by the boundaries alone",
                    new Edit("TableLog", "distrustedThrough.get() < slot &&", "")),
            new Mutation(
                    "writer-checkpoint",
                    "After a gap, the sequencer checks that no checkpoint has passed its slot",
                    "Go by the boundaries alone",
                    new Edit("Sequencer", "log.latestCheckpointSlot() < slot", "true")),
            new Mutation(
                    "lost-catalog-entry",
                    "A name is not given away while a live table is listed under it",
                    "Go by the catalog alone",
                    new Edit("TableMaker", "tables.lostEntries().requireNoneNamed(name);", "")));

    private LossMutations() {}
}
