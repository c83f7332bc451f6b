package io.tidemark.simulation.mutation;

import java.util.List;

/** The rules that keep a lost object from being taken for "none". */
final class LossMutations {
    static final Edit NO_LOOK_BEHIND_THE_SLOT = new Edit("Sequencer", "!timeline.hadReached(slot)", "true");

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
                    new Edit("LossCheck", "log.witness().highest()", "0"),
                    new Edit("LossCheck", "log.witness().has(slot)", "false")),
            new Mutation(
                    "lost-boundary",
                    "A checkpoint shows a trim whose boundary was lost",
                    "Go by the boundaries alone",
                    new Edit("TableLog", "distrustedThrough.get() < slot &&", "")),
            new Mutation(
                            "writer-checkpoint",
                            "After a gap, the sequencer checks that no checkpoint has passed its slot",
                            "Lose no fence, and don't look behind the slot; go by the boundaries alone",
                            new Edit("Sequencer", "log.latestCheckpointSlot() < slot", "true"))
                    .after(NO_LOOK_BEHIND_THE_SLOT, new Edit("Losses", ", this::loseFence", "")),
            new Mutation(
                    "lost-fence",
                    "After a gap, the sequencer checks that the log had not reached its slot",
                    "Take a free slot for the log's end",
                    NO_LOOK_BEHIND_THE_SLOT),
            new Mutation(
                    "lost-catalog-entry",
                    "A name is not given away while a live table is listed under it",
                    "Go by the catalog alone",
                    new Edit("TableMaker", "tables.lostEntries().requireNoneNamed(name);", "")));

    private LossMutations() {}
}
