package io.tidemark.simulation.mutation;

import java.util.List;

/** The rules against faults that only scripted tests have. */
final class ScriptedMutations {
    static final List<Mutation> ALL = List.of(
            new Mutation(
                            "short-page",
                            "A listing ends only where the store's continuation says so",
                            "End it at a short page",
                            new Edit(
                                    "ParallelListing",
                                    "page.next() != null && !met",
                                    "page.next() != null && !met && names.size() == PAGE"))
                    .shownBy("ParallelListingTest#aShortOrEmptyPage*"),
            new Mutation(
                            "guess-closes-gap",
                            "A stretch of a listing goes on until it has listed the name that a later one began at",
                            "End it at a guess",
                            new Edit(
                                    "ParallelListing",
                                    "beginnings.contains(name) &&",
                                    "guessed.lower(name) != null && ORDER.compare(guessed.lower(name), stretch.began) > 0 &&"))
                    .shownBy("ParallelListingTest#noAnswerToAGuess*"),
            new Mutation(
                            "inherited-copy",
                            "A copy from an earlier process is checked against the recorded checksums",
                            "Believe the disk",
                            new Edit(
                                    "HashProbe",
                                    "stretch.shard().chunkIn(stretch.from(), stretch.to(), bytes, 0);",
                                    ""))
                    .shownBy("HashProbeTest#aCopyThatChangedBetween*"),
            new Mutation(
                            "missed-purge",
                            "A worker that starts erases its copies of deleted shards",
                            "Take inherited copies for used ones",
                            new Edit("IndexCopies", "use.inherited == null &&", ""))
                    .shownBy("HashProbeTest#copiesOfShardsThatWereDeleted*"),
            new Mutation(
                            "borrow-pieces",
                            "A stand-in reads nothing but runs for other workers",
                            "Read any object",
                            new Edit("BorrowedPieces", "PIECE.matcher(slice.location()).matches()", "true"))
                    .shownBy("PieceExchangeTest#aKeeperServesNothing*"),
            new Mutation(
                            "slot-claim",
                            "A slot is acknowledged only if its store has its claim",
                            "Believe the put",
                            new Edit("NumberedWriter", "log.stores().logsAreClaimed()", "true"))
                    .shownBy("BlankStoreTest#noCommit*"),
            new Mutation(
                            "log-claim",
                            "A log is read only from a store that has its claim",
                            "Believe the store",
                            new Edit("NumberedReader", "!log.stores().logsAreClaimed()", "false"))
                    .shownBy("BlankStoreTest#aBlankLog*"),
            new Mutation(
                            "part-claim",
                            "A commit looks for the claims of its parts' stores",
                            "Believe the parts",
                            new Edit("CommitLoader", "stores.requireClaimBeside(location)", "{}"))
                    .shownBy("BlankStoreTest#noCommit*"),
            new Mutation(
                            "retired-meanwhile",
                            "A commit is refused if a store was retired since it began to read",
                            "Record it",
                            new Edit("Sequencer", "request.premise().run();", ""))
                    .shownBy("SeveralStoresTest#aCommitThatReadItsPart*"),
            new Mutation(
                            "write-claim",
                            "Any other write succeeds only beside the claim",
                            "Believe the put",
                            new Edit("ClaimedBucket", "WatchedStore.requireClaim(inner);", ""))
                    .shownBy("BlankStoreTest#noOtherWrite*"),
            new Mutation(
                            "silent-owner",
                            "A copy takes no store because its owner is silent",
                            "Let it bid",
                            new Edit("Tenancy", "requireRightToBid(owner.get());", ""))
                    .shownBy("TenancyTest#aCopyTakesNo*"),
            new Mutation(
                            "owner-at-first-use",
                            "A worker changes a store only if its record names the worker's main store",
                            "Take any owner for that",
                            new Edit("Tenancy", "settled.main().equals(here)", "true"))
                    .shownBy("FirstUseTest#aStoreThatIsNot*"),
            new Mutation(
                            "owner-folder",
                            "A main folder on another machine or volume is a copy",
                            "Go by its path",
                            new Edit("Tenancy", "!ownerLocations.showAnotherFolder()", "true"))
                    .shownBy("TenancyTest#nor*"),
            new Mutation(
                            "owner-endpoint",
                            "A main bucket at an unknown endpoint is a copy",
                            "Go by its name",
                            new Edit("Tenancy", "ownerLocations.knowThisEndpoint()", "true"))
                    .shownBy("TenancyTest#nor*"),
            new Mutation(
                            "owner-vague",
                            "A main bucket must prove that it is an owner whose endpoint is not on record",
                            "Go by its name",
                            new Edit("Tenancy", "provesToBe(listed, owner.get())", "true"))
                    .shownBy("TenancyTest#aCopyAtThe*"),
            new Mutation(
                            "canary-erased",
                            "A versioned bucket keeps no old canary",
                            "Leave its versions",
                            new Edit("Eras", "Stream.of(CANARIES, RECORDS)", "Stream.<String>of()"))
                    .shownBy("ErasTest#aVersioned*"),
            new Mutation(
                            "twins-moved",
                            "Twins that had to share a store are moved apart",
                            "Leave them",
                            new Edit("CrowdedTwins", "!term.node().store().health().hasChoice()", "true"))
                    .shownBy("SeveralStoresTest#twinsThatHad*"),
            new Mutation(
                            "move-overtaken",
                            "A moved vector does not replace a follower's newer one",
                            "Record it",
                            new Edit("VectorsGrown", "file.deadRows() > vector.deadRows()", "false"))
                    .shownBy("MovedVectorTest"),
            new Mutation(
                            "sound-inputs",
                            "Giving up a store spares a compacted file whose inputs are sound",
                            "Give it up too",
                            new Edit("GiveUp", ".filter(file -> !file.removed())", ".filter(file -> false)"))
                    .shownBy("SeveralStoresTest#givingUpAStoreSparesTheSoundInputsOfItsCompactions"),
            new Mutation(
                            "panel-machines",
                            "A panel on one machine vouches for nothing",
                            "Count its seats",
                            new Edit("Panel", ".distinct().count() > 1", ".count() > 1"))
                    .shownBy("PanelTest#aPanelOnOneMachine*"),
            new Mutation(
                            "panel-lost",
                            "A panel ends if its record is lost",
                            "Look only for its successor",
                            new Edit("SeatLease", "|| !isStored(begun.generation)", ""))
                    .shownBy("PanelTest#aNewcomerOutwaits*"),
            new Mutation(
                            "record-read-back",
                            "A record is taken only if it can be decoded",
                            "Take it unread",
                            new Edit("EncodedChange", "Smile.requireReadable(start, Start.class);", ""))
                    .shownBy("ReadBackTest#aRecordThatCannot*"),
            new Mutation(
                            "follow-inherited-deletes",
                            "A server compares a table whose deletes an earlier release may have lost before it answers",
                            "Answer at once",
                            new Edit("InheritedDeletes", "state.tail().log().sourceKey() != null", "false"))
                    .shownBy("FollowedUpsertsTest#untilThen*"),
            new Mutation(
                            "follow-uncompared-file",
                            "No row is given of a file that may lack deletes and cannot be compared",
                            "Give it",
                            new Edit("InheritedDeletes", "if (verdict.unproven.test(id))", "if (false)"))
                    .shownBy("FollowedUpsertsTest#aFileThatCannot*"),
            new Mutation(
                            "follow-ahead-of-a-cleanup",
                            "A snapshot that was read ahead is recorded only once the source has lost all before it",
                            "Record it at once",
                            new Edit("Recorder", "ownCheck.run();", ""))
                    .shownBy("OutrunFollowerTest#gettingAhead*"),
            new Mutation(
                            "deletes-read-back",
                            "A new record of deletes is read before it is recorded",
                            "Record it unread",
                            new Edit("Job", "term.readBack().accept(change);", ""))
                    .shownBy("SuccessorsTest#oneThatIsRotten*"),
            new Mutation(
                            "deletes-spare",
                            "A new record of deletes has a spare until cleanup has read it",
                            "Write none",
                            new Edit("NewDeletes", "copyTo.accept(spareOf(location));", ""))
                    .shownBy("SuccessorsTest#soItIs*"),
            new Mutation(
                            "spare-may-pass",
                            "A plain repair expires nothing while the store only fails to give a twin or a spare",
                            "Go by the first copy",
                            new Edit("LivenessRepair", "otherCopies.addAll(copies);", ""))
                    .shownBy("SuccessorsTest#troubleWithTheLastCopyExpires*"),
            new Mutation(
                            "spare-before-loss",
                            "Deletes are given up only once each of their copies is proved lost",
                            "Go by the first copy",
                            new Edit(
                                    "GiveUp",
                                    "inquiry.restore(state, ofDeletes, locations).forEach(ofDeletes::remove);",
                                    ""))
                    .shownBy("SuccessorsTest#troubleWithTheLastCopyGivesUp*"));

    private ScriptedMutations() {}
}
