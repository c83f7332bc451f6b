package io.tidemark.interop.covered;

import io.tidemark.core.Scheduler;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes the batches of the standard ingest, and knows the right answers for some postcodes and a sample of the keys. It reads
 * the first files itself, and uses no index.
 */
final class Shipments {
    private static final int ROWS_PER_BATCH = 9_000;
    private static final int RECENT_UPDATES = 2_430;
    private static final int OLD_UPDATES = 180;
    private static final int DELETES = 90;
    private static final int OLD_KEYS_KNOWN = 600_000;
    private static final int NEW_ROWS_PER_KNOWN_KEY = 10;
    private static final int RECENT_KEYS = 250_000;
    /** As in {@code spark/events.sql}, a postcode's rank is this times a uniform fraction to the power of the skew. */
    private static final int POSTCODES = 1_800_000;

    private static final double SKEW = 5;
    private static final List<String> STATUSES = List.of("created", "collected", "in_transit", "delivered");
    private static final Instant FIRST_WRITE = Instant.parse("2027-03-01T00:00:00Z");

    /** Where a key's live row is, and its postcode if that is a known one. */
    private static final class Shipment {
        final Subject key;
        int file;
        int position;

        @Nullable
        Subject postcode;

        Shipment(String key) {
            this.key = new Subject(key);
        }
    }

    private final LongFunction<String> postcodeOfRank;
    private final Map<String, Subject> postcodesByText = new HashMap<>();
    private final List<Subject> postcodes;
    private final List<Shipment> old = new ArrayList<>();
    private final List<Shipment> added = Collections.synchronizedList(new ArrayList<>());
    private final SplittableRandom random = new SplittableRandom(1);
    private final int firstFiles;
    private int batch = Batch.FIRST_FILES;

    /** It knows the postcodes that should have up to a tenth more than {@code postcodeRows}. */
    Shipments(SourceData data, int postcodeRows, LongFunction<String> postcodeOfRank, Scheduler scheduler) {
        this.postcodeOfRank = postcodeOfRank;
        this.firstFiles = data.files().size();
        long rows = data.rows();
        this.postcodes = LongStream.range(0, POSTCODES)
                .filter(rank -> Math.floor(10 * rows * shareOf(rank) / postcodeRows) == 10)
                .mapToObj(rank -> new Subject(postcodeOfRank.apply(rank)))
                .toList();
        postcodes.forEach(postcode -> postcodesByText.put(postcode.value(), postcode));
        int rowsPerKnownKey = (int) Math.ceilDiv(rows, OLD_KEYS_KNOWN);
        scheduler
                .map(
                        IntStream.range(0, firstFiles).boxed().toList(),
                        SourceData.PARALLEL_FILES,
                        file -> learn(data, file, rowsPerKnownKey))
                .forEach(old::addAll);
    }

    Subject anyPostcode(RandomGenerator dice) {
        return postcodes.get(dice.nextInt(postcodes.size()));
    }

    /** Of ten keys, four were written lately, five are old and one is absent. */
    Subject anyKey(RandomGenerator dice) {
        int kind = dice.nextInt(10);
        return kind == 0 ? new Subject(newKey(dice)) : (kind <= 4 ? recent(dice) : old(dice)).key;
    }

    /** The model has its changes from here on, though the table does not yet. */
    Batch nextBatch() {
        Batch next = new Batch(++batch, new ArrayList<>(), new ArrayList<>(), new TreeMap<>());
        for (int i = 0; i < RECENT_UPDATES + OLD_UPDATES; i++) {
            Shipment shipment = i < RECENT_UPDATES ? recent(random) : old(random);
            if (!shipment.key.changedIn(batch)) {
                end(shipment, next);
                write(shipment, next);
            }
        }
        for (int i = 0; i < DELETES && !Batch.unaware(batch); i++) {
            Shipment shipment = i % 3 == 0 ? old(random) : recent(random);
            if (!shipment.key.changedIn(batch)) {
                end(shipment, next);
                next.deletedKeys().add(new Object[] {shipment.key.value()});
            }
        }
        while (next.rows().size() + next.deletedKeys().size() < ROWS_PER_BATCH) {
            Shipment shipment = new Shipment(newKey(random));
            write(shipment, next);
            if (shipment.position % NEW_ROWS_PER_KNOWN_KEY == 0) {
                added.add(shipment);
            }
        }
        return next;
    }

    private List<Shipment> learn(SourceData data, int file, int rowsPerKnownKey) {
        List<Shipment> known = new ArrayList<>();
        Iterator<Object[]> rows = data.read(
                file,
                Stream.concat(Digest.COLUMNS.stream(), Stream.of("postcode")).toList());
        for (int position = 0; rows.hasNext(); position++) {
            Object[] row = rows.next();
            Subject postcode = postcodesByText.get(row[Digest.COLUMNS.size()]);
            if (postcode != null) {
                synchronized (postcode) {
                    postcode.set(batch, postcode.now().plus(Digest.of(row)));
                }
            }
            if ((position + file) % rowsPerKnownKey == 0) {
                Shipment shipment = new Shipment((String) row[0]);
                place(shipment, Digest.of(row), postcode, file, position);
                known.add(shipment);
            }
        }
        return known;
    }

    private void end(Shipment shipment, Batch next) {
        if (shipment.key.now().rows() > 0) {
            next.ended().computeIfAbsent(shipment.file, _ -> new ArrayList<>()).add(shipment.position);
            if (shipment.postcode instanceof Subject postcode) {
                postcode.set(batch, postcode.now().minus(shipment.key.now()));
            }
        }
        shipment.key.set(batch, Digest.EMPTY);
    }

    private void write(Shipment shipment, Batch next) {
        String text = postcodeOfRank.apply((long) (POSTCODES * Math.pow(random.nextDouble(), SKEW)));
        String status = STATUSES.get(random.nextInt(STATUSES.size()));
        int position = next.rows().size();
        Instant time = FIRST_WRITE.plusSeconds(batch).plusNanos(1000L * position);
        Digest row = Digest.of(new Object[] {shipment.key.value(), status, time});
        Subject postcode = postcodesByText.get(text);
        if (postcode != null) {
            postcode.set(batch, postcode.now().plus(row));
        }
        place(shipment, row, postcode, firstFiles + batch - 1, position);
        next.rows().add(new Object[] {shipment.key.value(), 0, text, status, time, random.nextInt(401), 500, null});
    }

    private void place(Shipment shipment, Digest row, @Nullable Subject postcode, int file, int position) {
        shipment.key.set(batch, row);
        shipment.postcode = postcode;
        shipment.file = file;
        shipment.position = position;
    }

    private Shipment old(RandomGenerator dice) {
        return old.get(dice.nextInt(old.size()));
    }

    private Shipment recent(RandomGenerator dice) {
        int size = added.size();
        return size == 0 ? old(dice) : added.get(size - 1 - dice.nextInt(Math.min(size, RECENT_KEYS)));
    }

    private static String newKey(RandomGenerator dice) {
        return new UUID(dice.nextLong(), dice.nextLong()).toString();
    }

    private static double shareOf(long rank) {
        return Math.pow((rank + 1.0) / POSTCODES, 1 / SKEW) - Math.pow((double) rank / POSTCODES, 1 / SKEW);
    }
}
