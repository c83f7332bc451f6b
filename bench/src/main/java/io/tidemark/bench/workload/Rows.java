package io.tidemark.bench.workload;

import io.tidemark.format.schema.ColumnDefinition;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;

/**
 * The values of every row. Each row that is ever written has its own <em>serial</em>, and belongs to a numbered
 * <em>key</em>. Its values follow from those two, and its {@code event_time} gives the serial away, so a checker can
 * tell exactly which write it was served.
 */
public final class Rows {
    public static final String SHIPMENT_ID = "shipment_id";
    public static final String EVENT_SEQ = "event_seq";
    public static final String POSTCODE = "recipient_postcode";
    public static final String STATUS = "status";
    public static final String EVENT_TIME = "event_time";
    /** Those before the payload. */
    public static final int NARROW_COLUMNS = 7;

    public static final List<String> STATUSES = List.of("created", "collected", "in_transit", "delivered", "returned");

    private static final int WIDE_COLUMNS = 30;
    private static final int PAYLOAD_BYTES = 176;
    private static final int EVENTS_PER_SHIPMENT = 6;
    // The distance between two events of a shipment, which puts them in different files.
    private static final int EVENT_STRIDE = 100_003;
    private static final Instant FIRST_EVENT = Instant.parse("2027-01-01T00:00:00Z");
    private static final int MICROS_PER_ROW = 16;
    /** At the standard rate, the customer's 30 billion rows are of this many days. */
    private static final int CUSTOMER_DAYS = 6;

    private final TableShape shape;
    private final Postcodes postcodes;
    private final Permutation numericIds;
    private final long idSeed;
    private final long valueSeed;
    private final long rowsPerDay;
    /** The day of the table's last file, and of all later writes. */
    private final long today;

    public Rows(TableShape shape) {
        this.shape = shape;
        this.postcodes = new Postcodes(Mix.hash(shape.seed(), 1));
        this.idSeed = Mix.hash(shape.seed(), 2);
        this.valueSeed = Mix.hash(shape.seed(), 3);
        this.numericIds = new Permutation(idSeed, 20);
        this.rowsPerDay = shape.width() == TableShape.Width.CUSTOMER
                ? (long) Math.ceilDiv(shape.files(), CUSTOMER_DAYS) * shape.rowsPerFile()
                : shape.rows();
        this.today = (shape.rows() - 1) / rowsPerDay;
    }

    public TableShape shape() {
        return shape;
    }

    public Postcodes postcodes() {
        return postcodes;
    }

    public List<ColumnDefinition> columns() {
        List<ColumnDefinition> columns = new ArrayList<>(List.of(
                new ColumnDefinition(SHIPMENT_ID, shape.ids() == TableShape.Ids.INTEGER ? "long" : "string", true),
                new ColumnDefinition(EVENT_SEQ, "int", true),
                new ColumnDefinition(POSTCODE, "string", false),
                new ColumnDefinition(STATUS, "string", true),
                new ColumnDefinition(EVENT_TIME, "timestamptz", true),
                new ColumnDefinition("depot_id", "int", true),
                new ColumnDefinition("weight_grams", "int", true)));
        while (columns.size() < width()) {
            columns.add(new ColumnDefinition("payload_" + (columns.size() - NARROW_COLUMNS + 1), "string", false));
        }
        return columns;
    }

    public Object[] row(long key, long serial) {
        return row(key, serial, serial);
    }

    /** @param payload rows with the same number have the same payload */
    Object[] row(long key, long serial, long payload) {
        Object[] narrow = narrowRow(key, serial);
        Object[] row = width() == NARROW_COLUMNS ? narrow : Arrays.copyOf(narrow, width());
        long noise = Mix.hash(valueSeed, payload);
        for (int column = NARROW_COLUMNS; column < row.length; column++) {
            row[column] = payload(Mix.hash(noise, column));
        }
        return row;
    }

    public Object[] narrowRow(long key, long serial) {
        long noise = Mix.hash(valueSeed, serial);
        int postcode = postcodes.of(serial);
        Object[] row = new Object[NARROW_COLUMNS];
        row[0] = shipmentId(key);
        row[1] = shape.key() == TableShape.Key.SHIPMENT ? (int) (noise & 0xFF) % EVENTS_PER_SHIPMENT : event(key);
        if (postcode != Postcodes.NULL) {
            row[2] = Postcodes.text(postcode);
        }
        row[3] = STATUSES.get(status(serial));
        row[4] = timeOf(serial, noise >>> 8 & (MICROS_PER_ROW - 1));
        row[5] = (int) (noise >>> 16 & 0xFFFF) % 400;
        row[6] = 50 + (int) (noise >>> 32 & 0xFFFF) % 30_000;
        return row;
    }

    /** The values that name a key: in a delete, or in a lookup on the key index. */
    public Object[] keyValues(long key) {
        return shape.key() == TableShape.Key.COMPOSITE
                ? new Object[] {shipmentId(key), event(key)}
                : new Object[] {shipmentId(key)};
    }

    /** All the keys whose {@link #keyValues} equal this one's. */
    public long[] keysLike(long key) {
        if (shape.key() != TableShape.Key.NONE) {
            return new long[] {key};
        }
        return LongStream.range(0, EVENTS_PER_SHIPMENT)
                .map(event -> key + (event - event(key)) * EVENT_STRIDE)
                .toArray();
    }

    public int status(long serial) {
        return (int) Mix.below(Mix.hash(valueSeed, serial), STATUSES.size());
    }

    public LocalDate dayOf(long serial) {
        return LocalDate.ofInstant(timeOf(serial, 0), ZoneOffset.UTC);
    }

    public long serialOf(Instant eventTime) {
        long day = Math.min(today, ChronoUnit.DAYS.between(FIRST_EVENT, eventTime));
        long micros = ChronoUnit.MICROS.between(FIRST_EVENT.plus(day, ChronoUnit.DAYS), eventTime);
        return day * rowsPerDay + Math.floorDiv(micros, MICROS_PER_ROW);
    }

    private Instant timeOf(long serial, long extraMicros) {
        long day = Math.min(today, serial / rowsPerDay);
        return FIRST_EVENT
                .plus(day, ChronoUnit.DAYS)
                .plus((serial - day * rowsPerDay) * MICROS_PER_ROW + extraMicros, ChronoUnit.MICROS);
    }

    private int width() {
        return shape.width() == TableShape.Width.NARROW ? NARROW_COLUMNS : WIDE_COLUMNS;
    }

    private static int event(long key) {
        return (int) (key / EVENT_STRIDE % EVENTS_PER_SHIPMENT);
    }

    private Object shipmentId(long key) {
        long shipment = shape.key() == TableShape.Key.SHIPMENT ? key : key - (long) event(key) * EVENT_STRIDE;
        return switch (shape.ids()) {
            case UUID ->
                new UUID(
                                Mix.hash(idSeed, shipment) & ~0xF000L | 0x4000L,
                                Mix.hash(~idSeed, shipment) >>> 2 | Long.MIN_VALUE)
                        .toString();
            case PREFIXED ->
                "PW-2027-"
                        + Long.toString(10_000_000_000_000_000L + numericIds.forward(shipment))
                                .substring(1);
            case INTEGER -> numericIds.forward(shipment);
        };
    }

    private static String payload(long seed) {
        ByteBuffer bytes = ByteBuffer.allocate(PAYLOAD_BYTES);
        while (bytes.hasRemaining()) {
            bytes.putLong(Mix.hash(seed, bytes.position()));
        }
        return Base64.getEncoder().encodeToString(bytes.array());
    }
}
