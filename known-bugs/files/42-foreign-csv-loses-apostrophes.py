"""Another program's CSV that looks exactly like ours loses its apostrophes. --control gives --raw-text."""

from cluster import CONTROL, run


def case(cluster):
    file = cluster.lake / "phones.csv"
    file.write_bytes(b'''phone\r\n"'+4420"\r\n"'+4421"\r\n''')
    cluster.call("POST", "/v1/tables", {"name": "t", "columns": [{"name": "phone", "type": "string"}]})
    done = cluster.attempt("write", "t", file, *(["--raw-text"] if CONTROL else []))
    if done.returncode:
        return not CONTROL and "--raw-text" in done.stderr, "the values, or a refusal that names the option", done.stderr.strip()
    expected, got = ["'+4420", "'+4421"], sorted(row["phone"] for row in cluster.rows("t"))
    return got == expected, expected, got


run(case)
