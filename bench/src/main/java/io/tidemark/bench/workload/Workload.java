package io.tidemark.bench.workload;

import java.util.stream.LongStream;

/**
 * Says which key each write touches. The table's first rows have the serials from 0, each with the key of that number.
 * Numbered batches follow, one a commit: 70% new keys, 27% updates of recent or hot keys, 2% of old keys, 1% deletes.
 */
public final class Workload {
    /** Keys from here on are never written. */
    public static final long ABSENT_KEYS = 1L << 39;

    private static final int RECENT_BATCHES = 400;
    private static final double HOT_EXPONENT = 1.1;

    private final Rows rows;
    private final Traffic traffic;
    private final long baseRows;
    private final int batchSize;
    private final int newPerBatch;
    private final int firstDelete;
    private final long seed;
    private final double coldestWeight;

    public Workload(TableShape shape, Traffic traffic) {
        boolean keyed = shape.key() != TableShape.Key.NONE;
        this.rows = new Rows(shape);
        this.traffic = traffic;
        this.baseRows = shape.rows();
        this.batchSize = traffic.rowsPerCommit();
        this.newPerBatch = keyed ? (int) (batchSize * 70L / 100) : batchSize;
        this.firstDelete = keyed ? batchSize - batchSize / 100 : batchSize;
        this.seed = Mix.hash(shape.seed(), 4);
        this.coldestWeight = StrictMath.pow(baseRows + 1.0, 1 - HOT_EXPONENT);
    }

    public Rows rows() {
        return rows;
    }

    public TableShape shape() {
        return rows.shape();
    }

    public Traffic traffic() {
        return traffic;
    }

    public long firstSerial(int batch) {
        return baseRows + (long) batch * batchSize;
    }

    /** For serials past the table's first rows. */
    public int batchOf(long serial) {
        return Math.toIntExact((serial - baseRows) / batchSize);
    }

    /** The serials that a batch writes as rows. */
    public LongStream upserts(int batch) {
        return LongStream.range(firstSerial(batch), firstSerial(batch) + firstDelete);
    }

    /** The serials whose keys a batch deletes, after its rows. A writer that only registers files cannot delete. */
    public LongStream deletes(int batch) {
        return traffic.unaware(batch)
                ? LongStream.empty()
                : LongStream.range(firstSerial(batch) + firstDelete, firstSerial(batch + 1));
    }

    public boolean isDelete(long serial) {
        return serial >= baseRows && (serial - baseRows) % batchSize >= firstDelete;
    }

    public Object[] row(long serial) {
        return rows.row(keyOf(serial), serial, payloadOf(serial));
    }

    private long payloadOf(long serial) {
        if (shape().width() != TableShape.Width.CUSTOMER) {
            return serial;
        }
        return serial < baseRows ? serial % shape().rowsPerFile() : baseRows + (serial - baseRows) % batchSize;
    }

    public long keyOf(long serial) {
        if (serial < baseRows || (serial - baseRows) % batchSize < newPerBatch) {
            return serial;
        }
        long kind = Mix.hash(seed, serial);
        long choice = Mix.hash(kind, 0);
        int batch = batchOf(serial);
        // Of 29 updates, 27 go to recent or hot keys. Deletes fall on old, recent and hot keys alike.
        double share = Mix.fraction(kind);
        double oldShare = isDelete(serial) ? 1.0 / 3 : 2.0 / 29;
        if (share < oldShare) {
            return Mix.below(choice, baseRows);
        }
        if (share < (1 + oldShare) / 2 || batch == 0) {
            return hotKey(choice);
        }
        int recent = batch - 1 - (int) Mix.below(choice, Math.min(batch, RECENT_BATCHES));
        return firstSerial(recent) + Mix.below(Mix.hash(kind, 1), newPerBatch);
    }

    /** One of the table's first keys, by Zipf's law. */
    public long hotKey(long hash) {
        double weight = 1 - Mix.fraction(hash) * (1 - coldestWeight);
        long rank = (long) StrictMath.pow(weight, 1 / (1 - HOT_EXPONENT));
        return Mix.below(Mix.hash(~seed, rank), baseRows);
    }
}
