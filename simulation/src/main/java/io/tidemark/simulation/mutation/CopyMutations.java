package io.tidemark.simulation.mutation;

import java.util.List;

/** The rules that let a slot's copy stand in for the boundary and the witness. */
final class CopyMutations {

    static final List<Mutation> ALL = List.of(
            new Mutation(
                    "copy-claimed",
                    "A successor claims the name of its first slot's copy",
                    "Fence without that",
                    new Edit("NumberedWriter", "log.copies().claim(slot)", "true")),
            new Mutation(
                    "claims-stay",
                    "No claim is ever deleted",
                    "Trim claims as copies",
                    new Edit("SlotCopies", "!isClaim(found.size()) && isThrough(", "isThrough(")),
            new Mutation(
                    "copy-won",
                    "The checks after a put are spared only if its copy has won",
                    "Take any answer for a win",
                    new Edit("SlotCopies", "Arrays.equals(bytes, batch)", "true")),
            new Mutation(
                    "copy-asked",
                    "A reader asks whether an absent slot has a copy",
                    "Ask only the witness",
                    new Edit("NumberedReader", "log.copies().has(slot)", "false")),
            new Mutation(
                            "copies-stay",
                            "Only a trim deletes a slot's copy",
                            "Delete copies with the witness's entries",
                            new Edit(
                                    "Witness",
                                    "store.delete(entries(",
                                    "store.delete(store.list(folder + COPIES, 9999).stream()"
                                            + ".filter(copy -> copy.size() > EMPTY.length).map(ObjectInfo::location)"
                                            + ".filter(copy -> LogNames.number(copy) <= number).toList()); store.delete(entries("))
                    .shownBy("PanelTest#aReadThatIsPausedBeforeItsLook*"),
            new Mutation(
                    "copy-read",
                    "A copy stands in for a slot that is on its way",
                    "Take that slot for lost",
                    new Edit("NumberedLog", "slot <= table.reached().get()", "false")),
            new Mutation(
                    "copy-stored",
                    "A successor first stores a slot that has only its copy",
                    "Fence after the hole",
                    new Edit("NumberedWriter", "log.storeFromItsCopy(before.slot());", "")),
            new Mutation(
                            "every-hole",
                            "A reader crosses every slot that has only its copy",
                            "Stop at the second",
                            new Edit("NumberedReader", "log.stalledSlots().mayHavePassed(end.slot() + 1)", "false"))
                    .shownBy("NumberedStallsTest#severalStalls*"),
            new Mutation(
                            "slot-after-claim",
                            "Where a store can be swapped, a slot is read back after the claim",
                            "Believe the put and the claim",
                            new Edit("NumberedWriter", "!isStillThere(slot, bytes, seemsLocked)", "false"))
                    .shownBy("BlankStoreTest#aSlotThatWent*"),
            new Mutation(
                            "read-after-claim",
                            "There a reader reads the last new slot again after the claim",
                            "Believe the first read and the claim",
                            new Edit("NumberedReader", "!batches.isEmpty() && log.mayBeSwapped()", "false"))
                    .shownBy("BlankStoreTest#aSlotThatIsGone*"),
            new Mutation(
                            "part-after-claim",
                            "There a part is read after the claim",
                            "Read it beside the claim",
                            new Edit("CommitLoader", "claims.forEach(node.scheduler()::await);", ""))
                    .shownBy("BlankStoreTest#aPartThatIsGone*"),
            new Mutation(
                            "hole-won",
                            "A stalled slot is passed only if its copy has won",
                            "Take any answer for a win",
                            new Edit(
                                    "StalledSlots",
                                    "log.copies().put(slot, batch)",
                                    "log.copies().put(slot, batch) || true"))
                    .shownBy("NumberedStallsTest#aClaimed*"),
            new Mutation(
                            "hole-filled",
                            "A trim first waits for a stalled put",
                            "Trim around it",
                            new Edit("NumberedLog", "stalledSlots().fillHolesThrough(checkpointSlot);", ""))
                    .shownBy("NumberedStallsTest#aTrim*"));

    private CopyMutations() {}
}
