package io.tidemark.simulation.mutation;

import java.util.List;

/** The rules of tables with partitions. */
final class PartitionMutations {
    static final List<Mutation> ALL = List.of(
            new Mutation(
                    "partition-key-order",
                    "A key that comes again in an upload never goes to an earlier part",
                    "Use its partition's part",
                    new Edit("PartitionedBatch", "number < lastOfKey.getOrDefault(key, 0)", "number < 0")),
            new Mutation(
                    "partition-named-file",
                    "A file that others wrote gets a partition only if all its rows are in it",
                    "Go by its first row",
                    new Edit("Partitioner", "!of(rows.next()).equals(first)", "rows.next() == null")),
            new Mutation(
                    "partition-joined",
                    "Compaction joins only the files of one partition",
                    "Give the output the partition of any input",
                    new Edit(
                            "CompactionPlan",
                            "file -> Optional.ofNullable(file.partition()), LinkedHashMap::new",
                            "file -> file.partition() == null, LinkedHashMap::new"),
                    new Edit("Compactor", "Objects.equals(file.partition(), first)", "true")),
            new Mutation(
                    "partition-carry",
                    "A delete that came during a compaction goes to the output that has its row, at its place there",
                    "Keep its place among all the rows",
                    new Edit(
                            "DeletionVector",
                            "add(place, dead.instants.get(i));",
                            "add(dead.position(i), dead.instants.get(i));")),
            new Mutation(
                    "partition-mixed",
                    "Nothing is concluded about a file with no partition",
                    "Rule it out",
                    new Edit(
                            "PartitionFilter",
                            "this::judge) : Optional.empty();",
                            "this::judge) : Optional.of(false);")),
            new Mutation(
                    "partition-whole",
                    "A file goes unread only if the condition covers all of its partition",
                    "Let any overlap do",
                    new Edit("PartitionFilter", "ranges.enclose(held)", "ranges.overlap(held)")),
            new Mutation(
                    "partition-bucket",
                    "Only a list of values rules a bucket out",
                    "Take the start of a range for one",
                    new Edit("PartitionFilter", ".filter(KeyRanges::allExact)", "")),
            new Mutation(
                    "partition-entries",
                    "A compaction's further outputs keep their entries",
                    "Give them those of the first",
                    new Edit("Compacted", "upserted), one.entries);", "upserted), entries);")));

    private PartitionMutations() {}
}
