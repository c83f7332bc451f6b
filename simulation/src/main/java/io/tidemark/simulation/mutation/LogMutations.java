package io.tidemark.simulation.mutation;

import java.util.List;

/** The rules of the log by terms. */
final class LogMutations {
    static final List<Mutation> ALL = List.of(
            new Mutation(
                            "later-term",
                            "A writer acknowledges nothing once a listing shows a later term",
                            "Look only for its own names",
                            new Edit(
                                    "TermWriter",
                                    "if (top.hasTermAfter(term)) { return Optional.of(false); }",
                                    "if (top.hasTermAfter(term)) { return Optional.of(true); }"))
                    .shownBy("TermsTest#aDeposedSequencerAcknowledgesNothing*"),
            new Mutation(
                            "ballot-first",
                            "A successor lists after its ballot",
                            "Go by the listing before it",
                            new Edit("TermWriter", ".map(_ -> top)", ".map(_ -> before)"))
                    .shownBy("TermsTest#aSuccessorKeeps*"),
            new Mutation(
                            "slot-listed",
                            "A slot counts only once a listing has shown it",
                            "Believe the puts",
                            new Edit("TermWriter", "shows.test(top) ?", "top.hasOrigin() ?"))
                    .shownBy("BlankStoreTest#aSlotThatWent*"),
            new Mutation(
                            "origin-listed",
                            "A listing counts only if it shows the origin",
                            "Believe any bucket",
                            new Edit(
                                    "TermLog",
                                    "if (top.hasOrigin()) { return top; }",
                                    "if (top.showsEnd()) { return top; }"))
                    .shownBy("BlankStoreTest#aBlankLog*"),
            new Mutation(
                            "origin-first",
                            "A numbered log is sealed only once its origin is stored",
                            "Seal it with none",
                            new Edit("SealingWriter", "(!next.byTerms() || storeOrigin()) &&", ""))
                    .shownBy("TermsTest#aNumberedLog*"),
            new Mutation(
                            "twin-read",
                            "Either name of an object stands in for the other",
                            "Read only the first",
                            new Edit("TermLog", "read.apply(other)", "read.apply(first)"))
                    .shownBy("TermsTest#anyOneObject*"),
            new Mutation(
                            "dead-slot",
                            "A slot that a successor has missed is left out",
                            "Read each slot from the oldest segment that may have it",
                            new Edit(
                                    "Chain",
                                    "fence.segment().firstSlot() <= slot",
                                    "fence.segment().firstSlot() < slot || fence.equals(newestFirst.getLast())"))
                    .shownBy("TermsTest#aDeposedSequencerAcknowledgesNothing*"),
            new Mutation(
                            "second-listing",
                            "A reader shows a slot only if no term has begun since it was listed",
                            "Show whatever is listed",
                            new Edit("TermReader", "again.confirms(seen) ||", "again.hasOrigin() ||"))
                    .shownBy("TermsTest#aReaderDoesNotShow*"),
            new Mutation(
                            "torn-listing",
                            "A reader lists again if a segment began beside its listing",
                            "Believe the first listing",
                            new Edit("TermReader", "Objects.equals(again.last(), seen.last())", "again.hasOrigin()"))
                    .shownBy("TermsTest#aListingBeside*"),
            new Mutation(
                            "vouched-term",
                            "A sequencer's word counts only if its term is the newest",
                            "Believe any",
                            new Edit("TermReader", "newest.term().id().equals(vouch.term())", "newest.number() >= 0"))
                    .shownBy("TermsTest#aDeposedSequencersWord*"),
            new Mutation(
                            "vouched-in-flight",
                            "A sequencer vouches only after its slot in flight",
                            "Answer at once",
                            new Edit("Sequencer", "slotInFlight = landed;", ""))
                    .shownBy("TermsTest#aReadThatAsks*"),
            new Mutation(
                            "seal-listed",
                            "One listing is enough only for a log whose end the reader has",
                            "Take any seal for that end",
                            new Edit("TermReader", "top.isClosed() && top.end() <= from.slot()", "top.isClosed()"))
                    .shownBy("TermsTest#aRestingTable*"),
            new Mutation(
                    "segment-kept",
                    "A trim spares the segment of the slot after its checkpoint",
                    "Take it too",
                    new Edit("TermTrim", "firstSlot() > checkpointSlot + 1", "firstSlot() < 0")),
            new Mutation(
                            "key-destroyed",
                            "A trim destroys the key of a segment",
                            "Delete only its slots",
                            new Edit(
                                    "TermTrim",
                                    "keys.reversed().forEach(fence -> store.put(fence.location(), Fence.blank()));",
                                    ""))
                    .shownBy("StalledPutTest#aSlotThatLands*"),
            new Mutation(
                            "slot-written-once",
                            "No name of a slot is written twice",
                            "Repeat the plain put",
                            new Edit("SlotPuts", "if (number == 0)", "if (number % 2 == 0)"))
                    .shownBy("TermsTest#noNameIsWrittenTwice*"),
            new Mutation(
                            "pair-below-level-7",
                            "Below level 7 a slot has a name that all nodes know",
                            "Take any names",
                            new Edit("SlotPuts", "level < LEVEL_OF_FURTHER_COPIES", "false"))
                    .shownBy("TermsTest#noNameIsWrittenTwice*"),
            new Mutation(
                            "kept-slot-copied",
                            "A successor copies a last slot that has one name",
                            "Keep it as it is",
                            new Edit("TermWriter", "top.copiesOfEnd() == 1", "false"))
                    .shownBy("TermsTest#aSuccessorCopies*"),
            new Mutation(
                            "known-slot-followed",
                            "A fence follows the segment of the last slot that its writer knows",
                            "Go by the listing",
                            new Edit("TermWriter", "log.holderOf(lastSlot, top)", "log.holderOf(top.end(), top)"))
                    .shownBy("TermsTest#aSuccessorContinues*"),
            new Mutation(
                            "kept-marked",
                            "A trim marks the segment that it keeps before it overwrites a fence",
                            "Leave no mark",
                            new Edit("TermTrim", "log.putOnce(kept.keptMark(), Fence.blank());", ""))
                    .shownBy("TermsTest#aReaderSeesPast*"),
            new Mutation(
                            "seal-is-last",
                            "A seal ends the log only if no later ballot is listed",
                            "Look only at the fences",
                            new Edit("Top", "&& confirms(this)", ""))
                    .shownBy("TermsTest#aReaderSeesPast*"),
            new Mutation(
                            "passed-over-swept",
                            "A sweep destroys the keys of segments outside the chain",
                            "Follow only the chain",
                            new Edit("TermTrim", "erase(older, kept.segment());", ""))
                    .shownBy("TermsTest#aSweepDestroys*"),
            new Mutation(
                            "checkpoint-key-destroyed",
                            "A trim destroys the keys of earlier checkpoints",
                            "Delete only the checkpoints",
                            new Edit("CheckpointStore", "keys.destroyBefore(checkpointSlot);", ""))
                    .shownBy("TermsTest#aCheckpointThatLands*"),
            new Mutation(
                            "checkpoint-newest",
                            "A checkpoint's writer looks for a later one once its key is stored",
                            "Write it anyway",
                            new Edit("CheckpointStore", "latestSlot() > head.slot()", "false"))
                    .shownBy("TermsTest#aCheckpointThatLands*"),
            new Mutation(
                            "key-put-once",
                            "A fence is put only if it is absent",
                            "Put it as a slot is",
                            new Edit(
                                    "TermLog",
                                    "store.putIfAbsent(locationOf(name), bytes);",
                                    "store.put(locationOf(name), bytes);"))
                    .shownBy("TermsTest#aLateCopy*"),
            new Mutation(
                            "term-witnessed",
                            "Each slot of a term gets a witness",
                            "Write none",
                            new Edit("TermWriter", "witnesses.forEach(witness -> witness.begin(slot));", ""))
                    .shownBy("TermsTest#anyOtherLoss*"),
            new Mutation(
                            "next-witnessed",
                            "A reader that is in step asks whether the next slot has a witness",
                            "Ask only after a gap",
                            new Edit("TermReader", "table.nearWitness().has(slot)", "false"))
                    .shownBy("TermsTest#anyOtherLoss*"),
            new Mutation(
                            "lost-term",
                            "After a gap, a sequencer checks that the log had not reached its slot",
                            "Go by the listing alone",
                            new Edit("TermWriter", "witnessed.getAsLong() >= slot", "false"))
                    .shownBy("TermsTest#aDeposedSequencerNeither*"),
            new Mutation(
                            "gap-past-a-fence",
                            "A sequencer's gap lasts until its next slot",
                            "Let a fence end it",
                            new Edit(
                                    "TermWriter",
                                    "fence = tried;",
                                    "fence = tried; confirmedNanos = scheduler.nanoTime();"))
                    .shownBy("TermsTest#aNewSegmentDoesNotSpare*"),
            new Mutation(
                            "gap-until-checked",
                            "A sequencer's gap lasts until a try has used the witness's answer",
                            "Let the question end it",
                            new Edit(
                                    "TermWriter",
                                    "return confirm(puts::areShownBy).map(stored -> {",
                                    "confirmedNanos = startNanos; return confirm(puts::areShownBy).map(stored -> {"))
                    .shownBy("TermsTest#aFailedRequest*"),
            new Mutation(
                            "witness-failed",
                            "A look at the log's own witness that fails is no answer",
                            "Take it for no entry",
                            new Edit(
                                    "LossCheck",
                                    "scheduler.await(near)",
                                    "scheduler.await(near.exceptionally(_ -> Optional.of(0L)))"))
                    .shownBy("TermsTest#aFailedLook*"),
            new Mutation(
                            "witness-overdue",
                            "A look at the log's own witness that is overdue is no answer",
                            "Take it for no entry",
                            new Edit(
                                    "LossCheck",
                                    "scheduler.await(near)",
                                    "(scheduler.awaitDone(near, WITNESS_WAIT) ? scheduler.await(near) : Optional.of(0L))"))
                    .shownBy("TermsTest#anOverdueLook*"),
            new Mutation(
                            "ballot-witnessed",
                            "A successor asks the witness beside its ballot",
                            "Go by what it had read before",
                            new Edit("TermWriter", "losses.reachAtLeast(witnessed.getAsLong());", ""))
                    .shownBy("TermsTest#aSuccessorWaits*"),
            new Mutation(
                            "gap-witnessed",
                            "A reader waits for the witness after a gap",
                            "Only ask",
                            new Edit(
                                    "TermReader",
                                    "scheduler.since(startNanos)); awaitWitnesses.run();",
                                    "scheduler.since(startNanos));"))
                    .shownBy("TermsTest#aReaderAfterAGap*"),
            new Mutation(
                            "term-noted",
                            "A log by terms whose slot is not the one in a server's note is damaged",
                            "Go by the slot's number",
                            new Edit("TermReader", "!stored.equals(note.token())", "false"))
                    .shownBy("TermsTest#aServersNote*"),
            new Mutation(
                            "term-announced",
                            "A server tells a panelist of what it found in a term before it shows that",
                            "Tell only of fences",
                            new Edit("TermReader", "view.announce(end)", "view.announce(0)"))
                    .shownBy("PanelTest#aCommitThatWasReadFromItsCopy*"));

    private LogMutations() {}
}
