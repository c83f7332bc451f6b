"""A Spark stream with Iceberg's async-micro-batch-planning-enabled hangs for good, with no error, at the first compaction.

--control uses warehouse=manifests, which lists the same compaction with no empty append before it.
"""

import threading
import time

from rig import CONTROL, Rig, main

PROGRAM = """
import org.apache.spark.api.java.function.VoidFunction2;
import org.apache.spark.sql.*;
public class Stream {
    public static void main(String[] args) throws Exception {
        String tm = "spark.sql.catalog.tm";
        SparkSession spark = SparkSession.builder().master("local[1]").config("spark.ui.enabled", false)
                .config(tm, "org.apache.iceberg.spark.SparkCatalog").config(tm + ".type", "rest")
                .config(tm + ".uri", args[0] + "/iceberg").config(tm + ".warehouse", args[2]).getOrCreate();
        VoidFunction2<Dataset<Row>, Long> print = (batch, id) -> batch.collectAsList().forEach(row -> System.out.println("ROW " + row.get(0)));
        try {
            var query = spark.readStream().option("async-micro-batch-planning-enabled", true).option("streaming-snapshot-polling-interval-ms", 500)
                    .table("tm.default.t").writeStream().option("checkpointLocation", args[1])
                    .trigger(org.apache.spark.sql.streaming.Trigger.ProcessingTime(500)).foreachBatch(print).start();
            System.out.println("STARTED");
            query.awaitTermination();
        } catch (Exception e) {
            System.out.println("FAILED " + e.getCause());
        }
        System.exit(1);
    }
}
"""


def until(test, seconds):
    end = time.time() + seconds
    while time.time() < end and not test():
        time.sleep(0.3)
    return test()


def case():
    with Rig() as rig:
        (rig.dir / "Stream.java").write_text(PROGRAM)
        rig.create("t", {"id": "long"})
        said, written = [], []
        got = lambda: sorted(int(line.split()[1]) for line in said if line.startswith("ROW "))

        def start():
            job = rig.java(rig.dir / "Stream.java", rig.url, rig.dir / "checkpoint", "manifests" if CONTROL else "streams", heap="900m")
            threading.Thread(target=lambda: said.extend(job.stdout), daemon=True).start()
            return job

        def write(count):
            for _ in range(count):
                written.append(len(written))
                rig.write("t", {"id": written[-1:]})

        write(4)
        job = start()
        assert until(lambda: got() == written, 120), said
        assert "Compacted" in rig.cli("compact", "t")
        time.sleep(4)
        write(3)
        if until(lambda: got() == written, 15):
            return True, f"the stream read all {len(written)} rows across a compaction"
        before = got()
        job.kill()
        job.wait()
        start()
        assert until(lambda: said.count("STARTED\n") == 2, 120), said
        write(1)
        until(lambda: got() == written, 20)
        return False, (f"of {len(written)} rows the stream read {before}, and after a restart {got()}."
                       f" Errors: {[line[:200] for line in said if line.startswith('FAILED')]}")


main(case)
