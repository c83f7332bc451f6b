package io.tidemark.iceberg.write;

import io.tidemark.engine.Storage;
import io.tidemark.engine.cluster.server.Caller;
import io.tidemark.store.ObjectInfo;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Tells an Iceberg client's drop or creation from a late copy of an earlier one, which has the same bytes. If its name has
 * had an earlier table, the request must return a cookie that names the present state. A late copy has nobody to do that.
 *
 * <pre>catalog/@challenged/NAME/MILLIS   a client that returns cookies dropped the name, so until then a creation needs one too</pre>
 */
public record Challenges(Storage context, Cookies cookies, Caller caller) implements Caller {
    private static final String FOLDER = "catalog/@challenged/";
    private static final Duration KEPT = Duration.ofDays(1);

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

    /** A client that cannot return cookies still makes its table, since a late creation takes no rows. */
    @Override
    public void confirmCreation(String name, int generation) {
        long now = context.scheduler().nowMillis();
        if (cookies.areReturned()
                || marks(name).stream()
                        .anyMatch(mark -> Long.parseLong(mark.substring(mark.lastIndexOf('/') + 1)) > now)) {
            require("create", name, String.valueOf(generation));
        }
    }

    /** Call it after a drop. A session's first request has no cookie yet, and that may be the creation that comes late. */
    public void noteDrop(String name) {
        List<String> earlier = marks(name);
        String mark = FOLDER + name + "/" + (context.scheduler().nowMillis() + KEPT.toMillis());
        if (cookies.areReturned()) {
            context.store().putIfAbsent(mark, new byte[0]);
        }
        context.store().delete(earlier.stream().filter(old -> !old.equals(mark)).toList());
    }

    private void require(String verb, String name, String state) {
        String cookie = Cookies.PREFIX + verb + "-" + name;
        if (!cookies.get(cookie).equals(Optional.of(state))) {
            // With no path it comes back to wherever the client sees this route, also behind a proxy.
            throw new Unconfirmed(
                    "Cannot " + verb + " table '" + name
                            + "' yet: the name was dropped before, so this may be a late copy"
                            + " of an earlier request. Repeat it with the cookie of this reply, or use `tidemark table "
                            + verb + "`. Nothing was changed.",
                    cookie + "=" + state + "; Max-Age=60");
        }
    }

    private List<String> marks(String name) {
        return context.store().list(FOLDER + name + "/", Integer.MAX_VALUE).stream()
                .map(ObjectInfo::location)
                .toList();
    }
}
