"""CSV as 0.3.0 wrote it for the value +4420 is read back with its guard against formulas. --control gives --guarded-text."""

from cluster import CONTROL, run


def case(cluster):
    file = cluster.lake / "phones.csv"
    file.write_bytes(b"id,phone\r\n1,'+4420\r\n")
    cluster.cli("table", "create", "t", "id:long", "phone:string")
    done = cluster.attempt("write", "t", file, *(["--guarded-text"] if CONTROL else []))
    if done.returncode:
        return not CONTROL and "--guarded-text" in done.stderr, "the value, or a refusal that names the option", done.stderr.strip()
    got = [row["phone"] for row in cluster.rows("t")]
    return got == ["+4420"], ["+4420"], got


run(case)
