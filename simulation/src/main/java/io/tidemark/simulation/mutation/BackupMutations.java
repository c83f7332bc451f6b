package io.tidemark.simulation.mutation;

import java.util.List;

/** The rules of a backup beside a running cluster, and beside other backups. */
final class BackupMutations {
    private static final Edit ALWAYS = new Edit("RandomRun", "dice.chance(SHARE_WITH_BACKUPS)", "true");

    static final List<Mutation> ALL = List.of(
            new Mutation(
                            "backup-pin",
                            "A backup that cleanup has overtaken pins the table",
                            "Try again with no pin",
                            new Edit("TableCopy", "table.whilePinned(this::pass)", "pass()"))
                    .shownBy("BackupsTest#aBackupEndsThoughCleanup*"),
            new Mutation(
                            "backup-whole",
                            "A backup's checkpoint comes only after all its objects",
                            "Pass over what cleanup has deleted",
                            new Edit("TableCopy", "if (absent.isEmpty())", "if (true)"))
                    .after(ALWAYS),
            new Mutation(
                            "backup-sweep",
                            "A backup deletes only what it had before it read the table's state",
                            "Also delete what has come since",
                            new Edit("TableCopy", "before.keySet().stream()", "after.keySet().stream()"))
                    .shownBy("BackupsTest#aStalledRun*"),
            new Mutation(
                            "backup-check",
                            "A copy appears in a backup only once its bytes have passed their check",
                            "Copy whatever the store has",
                            new Edit("Copier", "check.require(object, passage);", ""))
                    .shownBy("BackupsTest#aRotten*"));

    private BackupMutations() {}
}
