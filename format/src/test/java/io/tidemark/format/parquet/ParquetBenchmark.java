package io.tidemark.format.parquet;

import io.tidemark.format.schema.Column;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.time.Instant;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Prints the work done in a second of the process's CPU time, in memory. docs/performance/build.md has the command. */
public final class ParquetBenchmark {
    private static final int RUNS = 7;
    private static final long RUN_NANOS = 400_000_000;
    private static final int POSTCODES = 1_800_000;
    private static final String[] STATUSES = {"created", "collected", "in_transit", "out_for_delivery", "delivered"};
    private static final List<String> NARROW = List.of(
            "shipment_id string required",
            "event_seq int",
            "recipient_postcode string",
            "status string",
            "event_time timestamptz",
            "depot_id int",
            "weight_grams int");

    private final Fixture fixture = new Fixture();
    private final Random random = new Random(1);

    private ParquetBenchmark() {}

    public static void main(String[] arguments) {
        new ParquetBenchmark().run();
    }

    private void run() {
        List<Column> narrow = columns(0);
        List<Column> wide = columns(23);
        List<Object[]> narrowRows = rows(131_072, narrow);
        List<Object[]> wideRows = rows(9_000, wide);
        ParquetSource narrowFile = fixture.write("narrow", narrow, narrowRows);
        ParquetSource wideFile = fixture.write("wide", wide, wideRows);
        System.out.printf(
                "narrow %.2f bytes/row, wide %.0f bytes/row%n",
                narrowFile.size() / 131_072.0, wideFile.size() / 9_000.0);

        measure("write narrow, rows", () -> write(narrow, narrowRows));
        measure("write wide, rows", () -> write(wide, wideRows));
        measure("write 3 narrow rows, files", () -> write(narrow, narrowRows.subList(0, 3)) / 3);
        ParquetReader narrowReader = fixture.files.open(narrowFile);
        ParquetReader wideReader = fixture.files.open(wideFile);
        for (int[] key : new int[][] {{0}, {2}, {3}, {4}, {0, 1}}) {
            List<Column> columns = Arrays.stream(key).mapToObj(narrow::get).toList();
            measure("keys " + columns.stream().map(Column::name).toList(), () -> {
                int[] count = {0};
                narrowReader.readKeys(columns, batch -> count[0] += batch.count());
                return count[0];
            });
        }
        measure("scan narrow, rows", () -> count(narrowReader.rows(narrow)));
        measure("scan wide, rows", () -> count(wideReader.rows(wide)));
        measure(
                "fetch narrow, rows",
                () -> narrowReader
                        .fetch(narrow, new int[] {random.nextInt(narrowFile.rows())})
                        .size());
        measure(
                "fetch wide, rows",
                () -> wideReader
                        .fetch(wide, new int[] {random.nextInt(wideFile.rows())})
                        .size());
    }

    private static void measure(String name, IntSupplier work) {
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        var system = (com.sun.management.OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        double[] rates = new double[RUNS];
        double garbage = 0;
        for (int run = -3; run < RUNS; run++) {
            long allocated = threads.getCurrentThreadAllocatedBytes();
            long start = system.getProcessCpuTime();
            long end = threads.getCurrentThreadCpuTime() + RUN_NANOS;
            long done = 0;
            while (threads.getCurrentThreadCpuTime() < end) {
                done += work.getAsInt();
            }
            rates[Math.max(0, run)] = done * 1e9 / (system.getProcessCpuTime() - start);
            garbage = (threads.getCurrentThreadAllocatedBytes() - allocated) / (double) done;
        }
        Arrays.sort(rates);
        System.out.printf(
                "%-32s %,12.0f/s (%,.0f to %,.0f), %,.1f bytes allocated each%n",
                name, rates[RUNS / 2], rates[0], rates[RUNS - 1], garbage);
    }

    private static int write(List<Column> columns, List<Object[]> rows) {
        ParquetWriter writer = new ParquetWriter(columns, OutputStream.nullOutputStream());
        rows.forEach(writer::write);
        return writer.finish("discarded").rows();
    }

    private static int count(Iterator<Object[]> rows) {
        int count = 0;
        for (; rows.hasNext(); rows.next()) {
            count++;
        }
        return count;
    }

    private static List<Column> columns(int payloads) {
        return Fixture.schema(Stream.concat(
                                NARROW.stream(), IntStream.range(0, payloads).mapToObj(i -> "payload" + i + " binary"))
                        .toArray(String[]::new))
                .columns();
    }

    private List<Object[]> rows(int count, List<Column> columns) {
        return IntStream.range(0, count).mapToObj(i -> row(i, columns.size())).toList();
    }

    private Object[] row(int number, int width) {
        Object[] narrow = {
            new UUID(random.nextLong(), random.nextLong()).toString(),
            random.nextInt(6),
            random.nextInt(100) == 0 ? null : postcode(),
            STATUSES[random.nextInt(STATUSES.length)],
            Instant.ofEpochMilli(1_800_000_000_000L + number * 17L),
            random.nextInt(400),
            random.nextInt(30_000)
        };
        Object[] row = Arrays.copyOf(narrow, width);
        for (int i = narrow.length; i < width; i++) {
            byte[] payload = new byte[170];
            random.nextBytes(payload);
            row[i] = payload;
        }
        return row;
    }

    /** Ranks follow Zipf 0.8, by inverting its continuous form. */
    private String postcode() {
        int rank = (int) Math.pow(1 + random.nextDouble() * (Math.pow(POSTCODES, 0.2) - 1), 5);
        SplittableRandom code = new SplittableRandom(rank);
        return "" + letter(code) + letter(code) + code.nextInt(1, 30) + " " + code.nextInt(10) + letter(code)
                + letter(code);
    }

    private static char letter(SplittableRandom code) {
        return (char) ('A' + code.nextInt(20));
    }
}
