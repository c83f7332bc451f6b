package io.tidemark.migrate;

import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import io.tidemark.engine.Storage;
import io.tidemark.engine.cleanup.FileVersion;
import io.tidemark.engine.cleanup.ReleasedFiles;
import io.tidemark.engine.cleanup.Unerased;
import io.tidemark.engine.columns.InputProperties;
import io.tidemark.engine.receipts.RunOfReceipts;
import io.tidemark.store.ImportPolicy;
import io.tidemark.store.ListPage;
import io.tidemark.timeline.state.Retention;
import io.tidemark.timeline.state.TableState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the imported files that compaction has replaced, and that no list has. Release 0.1.0 kept no lists, and releases before 0.5.0
 * left out the whole files of a table with no key, whose rows may be erased later. Only the digests of their paths are left, as receipts.
 */
record ForgottenOriginals(Storage node, TableState table) {
    private static final Logger LOG = LoggerFactory.getLogger(ForgottenOriginals.class);
    private static final int OBJECTS_AT_ONCE = 250_000;

    /** An allowed place may be a whole lake, and the table's level waits for the search. */
    private static final int MOST_LISTINGS_OF_A_PLACE = 20;

    boolean awaitSearch() {
        return !unaccounted().isEmpty();
    }

    Stream<Unerased.Holder> untilListed() {
        return Stream.of(table)
                .filter(_ -> awaitSearch())
                .map(_ -> new Unerased.Holder(
                        node.store().uriOf(table.paths().released()),
                        Unerased.Reason.UNLISTED_IMPORTS,
                        0,
                        "an earlier release forgot files that it replaced, and they have yet to be looked for: upgrade every node,"
                                + " and purge again once the table is at feature level "
                                + AllMigrations.SEARCHED_LEVEL));
    }

    /** Lists those that the allowed places have. If some stay unmatched, purges say so until an operator has looked. */
    void list(ImportPolicy imports) {
        Set<Long> sought = unaccounted();
        List<String> found = new ArrayList<>();
        for (String place : imports.places()) {
            try {
                search(place, sought, found);
            } catch (TidemarkException e) {
                if (e.code() == ErrorCode.UNAVAILABLE) {
                    throw e;
                }
                LOG.warn("Cannot look for the originals of table {} in {}: {}", table.name(), place, e.getMessage());
            }
        }
        ReleasedFiles released = new ReleasedFiles(node, table.paths());
        released.addFound(found);
        if (!sought.isEmpty()) {
            released.markIncomplete();
        }
    }

    private void search(String place, Set<Long> sought, List<String> found) {
        ListPage.allOf(node.store(), place, OBJECTS_AT_ONCE)
                .limit(MOST_LISTINGS_OF_A_PLACE)
                .takeWhile(_ -> !sought.isEmpty())
                .forEach(some -> some.stream()
                        .filter(location -> sought.remove(FileVersion.pathOf(location)))
                        .forEach(found::add));
    }

    /** The digests of the paths that were taken, and that neither the table nor a list has. */
    private Set<Long> unaccounted() {
        Set<Long> taken = new HashSet<>();
        if (mayHaveForgotten()) {
            table.ledger()
                    .takenIn()
                    .all()
                    .forEach(receipt -> taken.add(receipt.key().high()));
            table.ledger()
                    .runs()
                    .forEach(run -> new RunOfReceipts(node, run).keys().forEachRemaining(key -> taken.add(key.high())));
            table.files()
                    .all()
                    .forEach(file ->
                            taken.remove(FileVersion.pathOf(file.source().location())));
        }
        if (!taken.isEmpty()) {
            ReleasedFiles released = new ReleasedFiles(node, table.paths());
            released.locations().forEach(location -> taken.remove(FileVersion.pathOf(location)));
            released.versions().forEach(version -> taken.remove(version.path()));
        }
        return taken;
    }

    private boolean mayHaveForgotten() {
        return table.header().level() < AllMigrations.SEARCHED_LEVEL
                && table.following() == null
                && !InputProperties.neverGuessed(table.header())
                && (!table.schema().keyed() || mayBeOfFirstRelease());
    }

    /** No header says which release made a table. The first left a mark when it settled, and had other default periods. */
    private boolean mayBeOfFirstRelease() {
        Retention retention = table.header().retention();
        return table.tail().foldedFileIds() > 0
                || (!retention.keepsImports() && retention.eraseSeconds() == Retention.DEFAULT.eraseSeconds());
    }
}
