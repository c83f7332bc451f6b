package io.tidemark.engine.cluster.server;

import io.tidemark.engine.Storage;
import io.tidemark.engine.cleanup.Unerased;
import io.tidemark.engine.columns.TimeUnits;
import io.tidemark.engine.command.Leadership;
import io.tidemark.engine.job.Term;
import io.tidemark.timeline.state.TableState;
import java.util.stream.Stream;

/**
 * All that a server knows of what earlier releases have stored. Each step may be cut short and run again, also beside another server's,
 * and writes only what every node can read. The defaults are right for a store that no earlier release has written.
 */
public interface Migrations {
    Migrations NONE = new Migrations() {};

    /** Before a server lists or creates tables, and again for each higher level that the nodes agree on. */
    default void migrateStore(Storage node, int agreedLevel) {}

    /** Whether the table must wait for {@link #beforeServing}. Every request asks, so it only looks at the state. */
    default boolean holdsUp(TableState table) {
        return false;
    }

    /** On a new sequencer, before any job or command. It takes a few records at most. */
    default void beforeServing(Term term) {}

    /** Beside the table's other work, and for as long as it takes. The table gets that level only afterwards, which says that it is done. */
    default void beforeLevel(int level, Leadership leadership) {}

    default TimeUnits timeUnits(Storage node) {
        return TimeUnits.MICROSECONDS;
    }

    /** Whether the table once took files that no list has. */
    default boolean awaitsSearchForOriginals(Storage node, TableState table) {
        return false;
    }

    /** For one open table. */
    default SourceDoubts doubts(Storage node, SourceDoubts.Means means) {
        return SourceDoubts.NONE;
    }

    /** What a purge cannot tell until the table has its next level. */
    default Stream<Unerased.Holder> unerased(Storage node, TableState table) {
        return Stream.empty();
    }
}
