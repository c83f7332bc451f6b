package io.tidemark.simulation.mutation;

import java.util.List;

/** The rules of lookups that are answered from an index's entries, or in their order. */
final class EntryMutations {
    static final List<Mutation> ALL = List.of(
            new Mutation(
                    "covered-key",
                    "An entry's record key is checked against the tail and the deletes in doubt",
                    "Take such an entry for live",
                    new Edit("CoveredRows", "row.check().needsKey(row.position())", "false")),
            new Mutation(
                    "covered-tail-filter",
                    "A key is searched for in the tail if any of its segments may have it",
                    "Go by the last segment's filter",
                    new Edit("TailSegment", "marks[i] |= known", "marks[i] = known")),
            new Mutation(
                    "covered-last-write",
                    "The entry of a key's last write is looked for in the debt too",
                    "Look only in the runs",
                    new Edit("EntryFinder", ".filter(index.coverage().debt()::contains)", ".limit(0)")),
            new Mutation(
                            "covered-old-writer",
                            "Entries from a writer that knows nothing of included columns are not used",
                            "Ignore what a part says its ids mean, which such a writer does not say; use them",
                            new Edit("Sidecar", "index.covering() ? KEYS - index.id() : index.id()", "index.id()"))
                    .after(new Edit("PartLoader", "then.agrees(index.id(), now)", "true")),
            new Mutation(
                    "entry-displaced",
                    "Only an upsert displaces a key's earlier entries",
                    "Let any later file do so",
                    new Edit("EntryFinder", "view.hasUpserts(Address.fileId(address))", "true")),
            new Mutation(
                    "key-last-version",
                    "Of a key's entries in one upserted file, the last row's counts",
                    "Keep the first row's",
                    new Edit("KeyVersions", "rival.address() > address", "rival.address() < address")),
            new Mutation(
                    "written-entry-key",
                    "A kept entry stands for a key's last write only if it has that key",
                    "Go by the hash",
                    new Edit("WrittenEntries", "&& isOf(key, entries, write.position())", "")),
            new Mutation(
                    "searched-runs",
                    "The choice of runs holds for one state",
                    "Use it for later ones",
                    new Edit(
                            "SearchedRuns",
                            "latest.state().refersTo(state) && latest.index().refersTo(index)",
                            "true")),
            new Mutation(
                    "stand-in-files",
                    "Earlier runs stand in for a new one only if they have all its files",
                    "Let some do",
                    new Edit("StandIns", "files.isEmpty() ? inputs : List.of()", "inputs")),
            new Mutation(
                    "stand-in-deletes",
                    "An earlier vector stands in for a new one only with the deletes that were folded since",
                    "Take it for folded as far",
                    new Edit("DataFile", "earlier.foldedThrough, earlier.vector", "foldedThrough, earlier.vector")),
            new Mutation(
                    "entry-window",
                    "A full window of entries is followed by one that starts after its last entry",
                    "Start after its last key",
                    new Edit(
                            "EntryWindow",
                            "ceiling = entries.getLast();",
                            "ceiling = new Entry(entries.getLast().key(), descending ? Address.BEFORE_ALL : Address.AFTER_ALL);")),
            new Mutation(
                    "leading-equality",
                    "An equality on an index's first columns finds only whole values",
                    "Leave out the value's terminator",
                    new Edit(
                            "KeyEncoder",
                            ": KeyRange::startingWith",
                            ": key -> KeyRange.startingWith(Arrays.copyOf(key, key.length - 1))")));

    private EntryMutations() {}
}
