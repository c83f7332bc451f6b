package io.tidemark.bench.traffic;

import io.tidemark.client.Read;
import io.tidemark.client.Rows;
import io.tidemark.client.Table;

/** How the model's instants show in reads. Those of a followed table are its source's sequence numbers. */
public interface Instants {
    Read at(long instant);

    long of(Rows reply);

    boolean mayHaveExpired(long instant);

    /** The table's own. */
    static Instants of(Table table) {
        return new Instants() {
            @Override
            public Read at(long instant) {
                return Read.latest().at(instant);
            }

            @Override
            public long of(Rows reply) {
                return reply.instant();
            }

            @Override
            public boolean mayHaveExpired(long instant) {
                return instant < table.info().oldestInstant();
            }
        };
    }
}
