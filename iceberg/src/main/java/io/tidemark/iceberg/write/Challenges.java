package io.tidemark.iceberg.write;

import io.tidemark.engine.cluster.server.Caller;
import io.tidemark.engine.cluster.server.Server;
import io.tidemark.engine.command.AlterTable;
import io.tidemark.timeline.state.TableState;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/**
 * Tells an Iceberg client's drop or creation from a late copy of an earlier one, which has the same bytes. If its name has
 * had an earlier table, the request must return a cookie that names the present state. A late copy has nobody to do that.
 */
public final class Challenges implements Caller {
    private final Cookies cookies;
    private final Caller caller;
    private final Set<String> answered = ConcurrentHashMap.newKeySet();

    public Challenges(Cookies cookies, Caller caller) {
        this.cookies = cookies;
        this.caller = caller;
    }

    /** Ends those that the request has used. A client sends them for all tables of the namespace, so they would fill its headers. */
    public List<String> spentCookies() {
        return answered.stream().map(cookie -> cookie + "=; Max-Age=0").toList();
    }

    /** Nothing was changed, and the request will pass when it comes again with the cookie. */
    public static final class Unconfirmed extends RuntimeException {
        private static final long serialVersionUID = 1;

        private final String cookie;

        private Unconfirmed(String message, String cookie) {
            super(message);
            this.cookie = cookie;
        }

        public String cookie() {
            return cookie;
        }
    }

    @Override
    public boolean waiting() {
        return caller.waiting();
    }

    @Override
    public Optional<String> requestTag() {
        return caller.requestTag();
    }

    @Override
    public void confirmDrop(String name, String tableId) {
        if (Handle.in(cookies).filter(handle -> handle.isOf(tableId)).isEmpty()) {
            require("drop", name, tableId);
        }
    }

    @Override
    public void confirmCreation(String name, int generation) {
        if (requestTag().isEmpty()) {
            require("create", name, String.valueOf(generation));
        }
    }

    /**
     * A change of properties has no requirement that a later one breaks, and stock clients send no {@code Tidemark-Seen}, so the
     * cookie says what its sender has seen. One with no cookie may be as old as the table.
     */
    void confirmSettings(Server server, TableState table, AlterTable command) {
        String cookie = Cookies.PREFIX + "alter-" + table.name();
        long seen = cookies.all(cookie)
                .filter(sight -> sight.matches(Pattern.quote(table.id()) + "\\.0:[0-9]{1,18}"))
                .mapToLong(sight -> Long.parseLong(sight.substring(sight.indexOf(':') + 1)))
                .max()
                .orElse(0);
        if (command.wouldUndo(table)
                .filter(undone -> server.mayHaveRecorded(table, undone, seen))
                .isPresent()) {
            throw new Unconfirmed(
                    "Cannot set these properties yet: this may be a late copy of a request that another has overridden since."
                            + " Repeat it with the cookie of this reply. Nothing was changed.",
                    cookie + "=" + table.id() + ".0:" + table.instant() + "; Max-Age=10");
        }
    }

    private void require(String verb, String name, String state) {
        String cookie = Cookies.PREFIX + verb + "-" + name;
        if (cookies.all(cookie).noneMatch(state::equals)) {
            // With no path it comes back to wherever the client sees this route, also behind a proxy.
            throw new Unconfirmed(
                    "Cannot " + verb + " table '" + name
                            + "' yet: the name was dropped before, so this may be a late copy"
                            + " of an earlier request. Repeat it with the cookie of this reply"
                            + (verb.equals("create") ? " or with Tidemark-Request" : "") + ", or use `tidemark table "
                            + verb + "`. Nothing was changed.",
                    cookie + "=" + state + "; Max-Age=60");
        }
        answered.add(cookie);
    }
}
