package io.tidemark.client;

import io.tidemark.client.http.Call;
import io.tidemark.format.part.TableSpec;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What one call has seen of its table before each attempt. An attempt that the client gave up on may still be carried
 * out much later, and this lets the server tell that it is stale.
 */
final class LastSeen implements Supplier<Map<String, String>> {
    /** A new instant makes an attempt new, so the call must first see that what it is about is unchanged. */
    interface Subject {
        Subject TABLE = (first, now) -> {};

        /** Throws {@link Overtaken}. It runs before each attempt, after the instant was read. */
        void check(long firstInstant, long instant);
    }

    /** Ends a call, because another attempt would undo what someone did after the first. */
    static final class Overtaken extends RuntimeException {
        Overtaken(String how) {
            super(how);
        }
    }

    record Sight(String id, long instant) {
        String header() {
            return id + ":" + instant;
        }
    }

    private final Table table;
    private final Subject subject;
    private @Nullable Sight first;
    private @Nullable Sight tried;
    private boolean remembers;
    private boolean attempted;

    LastSeen(Table table, Subject subject) {
        this.table = table;
        this.subject = subject;
    }

    /** For a commit, whose first attempt then needs no read. An early instant can only make a server stricter. */
    LastSeen(Table table, Sight earlier) {
        this(table, Subject.TABLE);
        this.first = earlier;
        this.remembers = true;
    }

    /** For a commit that begins again. A copy of its first attempt may have reached an earlier table, which only the server knows. */
    static LastSeen afterTrying(Table table, Sight tried) {
        LastSeen again = new LastSeen(table, Subject.TABLE);
        again.tried = tried;
        return again;
    }

    @Override
    public Map<String, String> get() {
        Sight now = remembers && !attempted ? Objects.requireNonNull(first) : look();
        if (first == null) {
            first = now;
        }
        if (first.id().equals(now.id())) {
            subject.check(first.instant(), now.instant());
        }
        boolean repeat = attempted;
        attempted = true;
        // The call stays with the table that it first saw, even if another has taken its name.
        String seen = first.id() + ":" + now.instant();
        if (tried != null && !tried.id().equals(first.id())) {
            return Map.of(Call.SEEN, seen, Call.FIRST_SEEN, tried.header());
        }
        // A setting that someone has put back looks unchanged from here, so the server must look at the log.
        return repeat ? Map.of(Call.SEEN, seen, Call.FIRST_SEEN, first.header()) : Map.of(Call.SEEN, seen);
    }

    private Sight look() {
        TableSpec spec = table.spec();
        return new Sight(spec.id(), spec.instant());
    }

    /** Of the table that the attempts named. */
    String tableId() {
        return Objects.requireNonNull(first).id();
    }

    /** Whether the call found what it is about, and so got as far as an attempt. */
    boolean attempted() {
        return attempted;
    }
}
