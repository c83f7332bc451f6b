package io.tidemark.bench.model;

import io.tidemark.bench.workload.Postcodes;
import io.tidemark.bench.workload.Rows;
import io.tidemark.bench.workload.Workload;
import io.tidemark.client.Match;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/** What a lookup asks for, in the model's terms. */
public sealed interface Question {
    Match condition(Workload workload);

    boolean matches(Workload workload, long serial);

    /** Visits each live row that matches, once. */
    void forEachLive(TableModel model, LongConsumer visitor);

    record Key(long key) implements Question {
        @Override
        public Match condition(Workload workload) {
            return Match.equalTo(value(workload));
        }

        private Object value(Workload workload) {
            Object[] values = workload.rows().keyValues(key);
            return values.length == 1 ? values[0] : List.of(values);
        }

        @Override
        public boolean matches(Workload workload, long serial) {
            return Arrays.stream(workload.rows().keysLike(key)).anyMatch(like -> like == workload.keyOf(serial));
        }

        @Override
        public void forEachLive(TableModel model, LongConsumer visitor) {
            for (long like : model.workload().rows().keysLike(key)) {
                model.liveSerial(like).ifPresent(visitor);
            }
        }
    }

    /** Distinct keys in one request. */
    record Keys(Set<Long> keys) implements Question {
        @Override
        public Match condition(Workload workload) {
            return Match.in(
                    keys.stream().map(key -> new Key(key).value(workload)).toList());
        }

        @Override
        public boolean matches(Workload workload, long serial) {
            return Arrays.stream(workload.rows().keysLike(workload.keyOf(serial)))
                    .anyMatch(keys::contains);
        }

        @Override
        public void forEachLive(TableModel model, LongConsumer visitor) {
            keys.forEach(key -> new Key(key).forEachLive(model, visitor));
        }
    }

    record Postcode(int postcode) implements Question {
        @Override
        public Match condition(Workload workload) {
            return postcode == Postcodes.NULL ? Match.isNull() : Match.equalTo(Postcodes.text(postcode));
        }

        @Override
        public boolean matches(Workload workload, long serial) {
            return workload.rows().postcodes().of(serial) == postcode;
        }

        @Override
        public void forEachLive(TableModel model, LongConsumer visitor) {
            model.workload().rows().postcodes().forEachSerial(postcode, model.endSerial(), serial -> {
                if (model.isLive(serial)) {
                    visitor.accept(serial);
                }
            });
        }
    }

    record Sector(int sector) implements Question {
        @Override
        public Match condition(Workload workload) {
            return Match.prefix(Postcodes.sectorText(sector));
        }

        @Override
        public boolean matches(Workload workload, long serial) {
            return Math.floorDiv(workload.rows().postcodes().of(serial), Postcodes.PER_SECTOR) == sector;
        }

        @Override
        public void forEachLive(TableModel model, LongConsumer visitor) {
            for (int unit = 0; unit < Postcodes.PER_SECTOR; unit++) {
                new Postcode(sector * Postcodes.PER_SECTOR + unit).forEachLive(model, visitor);
            }
        }
    }

    record Status(int status) implements Question {
        @Override
        public Match condition(Workload workload) {
            return Match.equalTo(Rows.STATUSES.get(status));
        }

        @Override
        public boolean matches(Workload workload, long serial) {
            return workload.rows().status(serial) == status;
        }

        @Override
        public void forEachLive(TableModel model, LongConsumer visitor) {
            LongStream.range(0, model.endSerial())
                    .filter(serial -> matches(model.workload(), serial) && model.isLive(serial))
                    .forEach(visitor);
        }
    }
}
