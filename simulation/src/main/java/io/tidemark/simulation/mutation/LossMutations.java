package io.tidemark.simulation.mutation;

import java.util.List;

/** The rules that keep a lost object from being taken for "none". */
final class LossMutations {
    static final Edit NO_LOOK_BEHIND_THE_SLOT = new Edit("NumberedWriter", "!hadReached(slot)", "true");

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
                    new Edit("LossCheck", "highest.ifPresent(this::reachAtLeast);", ""),
                    new Edit("NumberedReader", "log.nearWitness().has(slot)", "false")),
            new Mutation(
                    "witness-missed",
                    "A log whose witness is gone is damaged",
                    "Take it for one that never had any",
                    new Edit("LossCheck", "missedWitness = true;", "")),
            new Mutation(
                    "witness-first",
                    "A log has a witness before its first slot",
                    "Leave that to the slot's own",
                    new Edit("TableLog", "before.add(() -> nearWitness.note(0));", "")),
            new Mutation(
                    "second-witness",
                    "A separate log store has a witness of its own, which commits wait for",
                    "Wait for none",
                    new Edit("WitnessWriter", "witness.equals(log.nearWitness())", "false")),
            new Mutation(
                    "slot-notes",
                    "A log that ends before a server's own note is damaged",
                    "Ignore the note",
                    new Edit("LossCheck", "reachAtLeast(note.slot());", "")),
            new Mutation(
                    "noted-token",
                    "A log whose slot is not the one in a server's note is damaged",
                    "Go by the slot's number",
                    new Edit("NumberedReader", "!token.equals(note.token())", "false")),
            new Mutation(
                    "restore-seen",
                    "A canary that was put back begins an era",
                    "Go by its presence",
                    new Edit("Eras", ".equals(Optional.of(entry.arrival()))", ".isPresent()")),
            new Mutation(
                    "era-place",
                    "A store at another place begins an era",
                    "Go by the arrival alone",
                    new Edit("Eras", "isOfThisPlace(entry.canary())", "true")),
            new Mutation(
                    "restart-skips",
                    "A start with no running peer skips instants",
                    "Go on from the last",
                    new Edit("Eras", "isNew || hasPeers.getAsBoolean()", "true")),
            new Mutation(
                    "restart-keeps-notes",
                    "The servers' notes outlast a restart",
                    "Begin an era",
                    new Edit("Eras", "new Era(era.id(), instantAbove", "new Era(scheduler.uniqueName(), instantAbove")),
            new Mutation(
                    "restore-voids-notes",
                    "A restore voids the servers' notes",
                    "Keep the era's id",
                    new Edit("Eras", "new Era(scheduler.uniqueName(), firstInstant)", "new Era(\"\", firstInstant)")),
            new Mutation(
                    "restore-skips",
                    "A table's first fence after a restore skips the lost instants",
                    "Go on from the backup's",
                    new Edit("Fenced", "skipTo > draft.instant", "false")),
            new Mutation(
                    "skipped-instants",
                    "An instant that a restore has skipped cannot be read",
                    "Read it as the backup's state",
                    new Edit("TableState", "next.getValue().backupInstant() < at", "false")),
            new Mutation(
                    "lost-boundary",
                    "A checkpoint shows a trim whose boundary was lost",
                    "Go by the boundaries alone",
                    new Edit("NumberedLog", "distrustedThrough.get() < slot &&", "")),
            new Mutation(
                            "writer-checkpoint",
                            "After a gap, the sequencer checks that no checkpoint has passed its slot",
                            "Lose no fence, and don't look behind the slot; go by the boundaries alone",
                            new Edit("NumberedWriter", "log.latestCheckpointSlot() < slot", "true"))
                    .after(NO_LOOK_BEHIND_THE_SLOT, new Edit("Losses", "this::loseFence", "this::losePage")),
            new Mutation(
                    "lost-fence",
                    "After a gap, the sequencer checks that the log had not reached its slot",
                    "Take a free slot for the log's end",
                    NO_LOOK_BEHIND_THE_SLOT),
            new Mutation(
                    "name-witnessed",
                    "A table's name has a witness outside the catalog",
                    "Write none",
                    new Edit("LiveNames", "store.putIfAbsent(entry.witness(), EMPTY);", "")),
            new Mutation(
                    "lost-catalog-entry",
                    "A name is not given away while a live table is listed under it",
                    "Go by the catalog alone",
                    new Edit("TableMaker", "tables.lostEntries().requireNoneNamed(name);", "")),
            new Mutation(
                            "drop-needs-entry",
                            "A table whose catalog entry is lost is not dropped",
                            "Drop it",
                            new Edit("LostEntries", "requireNoneNamed(table.name());", ""))
                    .shownBy("NamesTest#aTableWhoseEntry*"),
            new Mutation(
                            "drop-witnessed",
                            "A dropped table's last instant has a witness outside the catalog",
                            "Write none",
                            new Edit("LiveNameSync", "names.witnessDrop(dropped.name(), dropped.instant());", ""))
                    .shownBy("NamesTest#theLostEntry*"),
            new Mutation(
                            "keys-before-expiry",
                            "A file expires only once its unsettled keys have two copies",
                            "Leave that to later upkeep",
                            new Edit("Cleanup", "giveTwoCopies.accept(keys);", ""))
                    .shownBy("TwinsTest#*nsettledKeys*"),
            new Mutation(
                            "veiled-original",
                            "A missing original stops imports, also once its path is erased",
                            "Pass over such files",
                            new Edit(
                                    "MissingOriginals",
                                    ".filter(file -> !isExplained(file.location(), known))",
                                    ".filter(file -> !file.veiled() && !isExplained(file.location(), known))"))
                    .shownBy("MissingOriginalsTest#everyFolderCounts*"),
            new Mutation(
                            "lost-list-of-originals",
                            "An import is refused while a list of originals is lost",
                            "Take it for empty",
                            new Edit("MissingOriginals", "return Stream.concat(absent, unknown);", "return absent;"))
                    .shownBy("MissingOriginalsTest#aLostList*"));

    private LossMutations() {}
}
