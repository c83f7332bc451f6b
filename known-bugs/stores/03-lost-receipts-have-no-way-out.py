"""With a run of receipts lost, every new file is refused for good, while `repair` exits with 0 and names nothing.

--control loses nothing.
"""
import pyarrow as pa
from mini import *

T = "/v1/tables/t"


def rows(ids):
    return pa.table({"id": pa.array(ids, pa.int64())})


def case(d):
    n = Node(d, options=["--level-delay-seconds=1"]).ready()
    n.ok("POST", "/v1/tables", {"name": "t", "columns": [{"name": "id", "type": "long"}], "request_seconds": 2, "retain_seconds": 2})
    data = io.BytesIO()
    pq.write_table(rows([1]), data)
    (d / "a").mkdir()
    files = [d / "a" / f"{i}.parquet" for i in range(33001)]
    for file in files:
        file.write_bytes(data.getvalue())
    files = [file.as_uri() for file in files]
    for i in range(0, 33000, 11000):
        n.ok("POST", T + "/commits", {"request_id": f"r{i}", "files": files[i:i + 11000], "import": True})
    for _ in range(30):
        n.write(T, rows([2])), time.sleep(1.5), n.ok("POST", T + "/clean", {})
        if runs := list(d.glob("store/**/*.receipts")):
            break
    name = str(runs[0].relative_to(d / "store"))
    if not CONTROL:
        runs[0].unlink()

    def repair(*more):
        done = subprocess.run([ROOT / "bin/tidemark", "repair", "t", f"--server={n.url}", *more], capture_output=True, text=True)
        print("repair", *more, "->", done.returncode, (done.stdout + done.stderr).strip())

    repair()
    if not CONTROL:
        repair("--give-up", name)
    status, body, _ = n.call("POST", T + "/commits", {"request_id": "new", "files": files[-1:]})
    print("a new file:", status, body)
    return status != 200


run(case)
