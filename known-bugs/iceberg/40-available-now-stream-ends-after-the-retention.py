"""A Spark job with Trigger.AvailableNow that is run again and again fails for good one retention after its first run.

The retention is 20 s here, in place of an hour, and the job is never more than one commit behind. --control keeps the hour.
--empty makes the first run on the empty table.
"""
import sys, time
from rig import CONTROL, Refused, Rig, main


def case():
    with Rig() as rig:
        rig.create("t", {"id": "long"}, retain_seconds=3600 if CONTROL else 20)
        got, written = [], []
        run = lambda: got.extend(int(row[0]) for row in rig.stream("streams.default.t", "one"))
        if "--empty" in sys.argv:
            run()
        else:
            rig.sql("SELECT * FROM streams.default.t")
        start, errors = time.time(), []
        while time.time() < start + 60 and len(errors) < 3:
            written.append(len(written))
            rig.write("t", {"id": written[-1:]})
            try:
                run()
            except Refused as error:
                errors.append(f"{time.time() - start:.0f} s: {str(error).split(' <- ')[0][-130:]}")
            time.sleep(1)
        return sorted(got) == written, f"read {len(got)} of {len(written)} commits, with the errors {errors}"


main(case)
