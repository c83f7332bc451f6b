package io.tidemark.migrate;

import io.tidemark.engine.Storage;
import io.tidemark.engine.cleanup.Unerased;
import io.tidemark.engine.cluster.server.Migrations;
import io.tidemark.engine.cluster.server.SourceDoubts;
import io.tidemark.engine.columns.TimeUnits;
import io.tidemark.engine.command.Leadership;
import io.tidemark.engine.job.Term;
import io.tidemark.timeline.state.TableState;
import java.util.stream.Stream;

/** Every step from the first stored format to this release's, in order. */
public final class AllMigrations implements Migrations {
    /** A table at this level has been searched for the faults of releases before 0.5.0. */
    static final int SEARCHED_LEVEL = 6;

    @Override
    public void migrateStore(Storage node, int agreedLevel) {
        EarlierNames names = new EarlierNames(node);
        names.enterTables();
        names.witnessDrops(agreedLevel);
    }

    @Override
    public boolean holdsUp(TableState table) {
        return UnnotedGuesses.mayBeIn(table);
    }

    @Override
    public void beforeServing(Term term) {
        UnnotedGuesses.note(term);
    }

    @Override
    public void beforeLevel(int level, Leadership leadership) {
        if (level == SEARCHED_LEVEL) {
            Term term = leadership.term();
            MisboundFiles.bindAgain(leadership);
            LostDefaults.expire(leadership);
            UnclearDeletes.expire(leadership);
            StrayReceipts.moveToMainStore(term);
            new OldTimeUnits(term.node()).noteIfSound(term);
            new ForgottenOriginals(term.node(), term.state()).list(leadership.imports());
            LateSlots.noteTheEndOfNumbers(term);
        }
        if (level == LateSlots.KEYED_LEVEL) {
            new LateSlots(leadership.term().node(), leadership.term().state()).noteTheEnd();
        }
    }

    @Override
    public TimeUnits timeUnits(Storage node) {
        return new OldTimeUnits(node);
    }

    @Override
    public boolean awaitsSearchForOriginals(Storage node, TableState table) {
        return new ForgottenOriginals(node, table).awaitSearch();
    }

    @Override
    public SourceDoubts doubts(Storage node, SourceDoubts.Means means) {
        SourceDoubts ofDeletes = new UnclearDeletes(node, means, new InheritedDeletes(node.scheduler(), means));
        return new GuessedZones(means, new MisboundFiles(means, new LostDefaults(means, ofDeletes)));
    }

    @Override
    public Stream<Unerased.Holder> unerased(Storage node, TableState table) {
        return Stream.concat(
                new ForgottenOriginals(node, table).untilListed(), new LateSlots(node, table).untilRefused());
    }
}
