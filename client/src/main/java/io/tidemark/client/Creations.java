package io.tidemark.client;

import io.tidemark.client.http.RepeatFailedException;
import io.tidemark.core.ErrorCode;
import io.tidemark.core.TidemarkException;
import java.util.function.BooleanSupplier;

/**
 * A server of release 0.3.0 keeps no note of which request made a table or an index. So after a lost reply, {@code exists}
 * is only sure for one that is older than the call.
 */
final class Creations {
    private Creations() {}

    static void ofTable(Table table, Runnable create) {
        String before = idOf(table);
        run("table '" + table.name() + "'", create, () -> !before.isEmpty() && before.equals(idOf(table)));
    }

    static void run(String what, Runnable create, BooleanSupplier isOlder) {
        try {
            create.run();
        } catch (RepeatFailedException e) {
            if (e.code() != ErrorCode.EXISTS || isOlder.getAsBoolean()) {
                throw e;
            }
            throw ErrorCode.UNAVAILABLE.error(
                    "Cannot tell whether this call or another one made " + what
                            + ", since a reply was lost. It exists now, so check that it is as you wanted it.",
                    e);
        }
    }

    /** Empty if there is none. The creation itself reports a bad name or token. */
    private static String idOf(Table table) {
        try {
            return table.spec().id();
        } catch (TidemarkException e) {
            if (e.code() == ErrorCode.UNAVAILABLE) {
                throw e;
            }
            return "";
        }
    }
}
