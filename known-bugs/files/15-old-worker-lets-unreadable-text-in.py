"""In a rolling upgrade a new server shares the inspection of 256 files or more with a 0.3.0 worker, which reads no text.
--control has a new worker."""
import os, socket, subprocess, time
import pyarrow as pa, requests
from cluster import CONTROL, LAUNCHER, run

OLD = os.environ["TIDEMARK_RELEASES"] + "/cea0cacc/bin/tidemark"


def case(cluster):
    nodes = []

    def start(role, launcher, *more):
        with socket.create_server(("127.0.0.1", 0)) as probe:
            address = f"127.0.0.1:{probe.getsockname()[1]}"
        nodes.append(subprocess.Popen(
            [launcher, "node", f"--role={role}", f"--name={role}", f"--listen={address}", f"--store={cluster.folder}/store",
             f"--dir={cluster.folder}/{role}", "--slots=2", f"--allow={cluster.lake.as_uri()}"], stdout=open(cluster.folder / f"{role}.log", "w"),
            stderr=subprocess.STDOUT, env=os.environ | {"TIDEMARK_JAVA_OPTS": "-Xmx512m", "AWS_EC2_METADATA_DISABLED": "true"}))
        for _ in range(300):
            try:
                if requests.get(f"http://{address}/health", timeout=2).ok:
                    return f"http://{address}"
            except OSError:
                pass
            time.sleep(0.1)
        raise RuntimeError((cluster.folder / f"{role}.log").read_text())
    try:
        cluster.url = start("server", OLD)
        start("worker", LAUNCHER if CONTROL else OLD)
        nodes[0].terminate(), nodes[0].wait()
        cluster.url = start("server", LAUNCHER)
        cluster.cli("table", "create", "t", "town:string")
        cluster.put("t/0000.parquet", {"town": pa.array([b"A", b"K\xf6ln", b"Z"]).view(pa.string())})
        good = cluster.put("t/0001.parquet", {"town": [f"town {n}" for n in range(300000)]})
        for n in range(2, 600):
            os.link(good, good.with_name(f"{n:04}.parquet"))
        time.sleep(4)
        print([(n.get("role"), n.get("feature_level")) for n in cluster.call("GET", "/v1/nodes").json()["nodes"]])
        done = cluster.attempt("import", "t", good.parent)
        if done.returncode:
            if "0000.parquet" not in done.stderr:
                raise RuntimeError(done.stderr)
            return True, "a refusal", done.stderr
        scan = cluster.attempt("scan", "t", "-o", cluster.folder / "out.csv")
        return not scan.returncode, "a refusal", f"{done.stdout.strip()} Then scan: {scan.stderr}"
    finally:
        for node in nodes:
            node.kill(), node.wait()


run(case, start=False)
