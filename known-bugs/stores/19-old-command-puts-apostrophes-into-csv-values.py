"""Once a server is upgraded, `scan -o rows.csv` and `write rows.csv` of the 0.4.0 command silently put an apostrophe before text that begins with + - = or @.

The new server still guards such text, but no longer marks the header by which 0.4.0 knew to take the guard off. So values change, and a
row with such a key is doubled. The changelog has the command replaced after the nodes. --control leaves the server at 0.4.0.
"""
# Fixed.

import shutil
import subprocess

from rig import CONTROL, run

ROWS = [{"phone": "+44 20 7946 0000", "note": "-"}]


def old_command(site, built):
    """Laid out as its archive, since a command writes beside its jars."""
    home = site.folder / "tidemark-0.4.0"
    shutil.copytree(built / "bin", home / "bin")
    (home / "lib").mkdir()
    (home / "lib/classes.jsa").touch()
    for jar in [*built.glob("cli/target/*.jar"), *built.glob("cli/target/lib/*.jar")]:
        (home / "lib" / jar.name).symlink_to(jar)
    return home / "bin/tidemark"


def case(site):
    def command(*arguments):
        return subprocess.run([old, *arguments, f"--server={node.url}"], text=True, timeout=300, stdin=subprocess.DEVNULL,
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT)

    node, file = site.node(release="aa378e61"), site.folder / "rows.csv"
    old = old_command(site, node.command[0].parents[1])
    node.create("t", {"phone": "string", "note": "string"}, key=["phone"])
    node.write("t", {name: [value] for name, value in ROWS[0].items()})
    if not CONTROL:
        node.upgraded()
    command("scan", "t", "-o", file).check_returncode()
    said = command("write", "t", file).stdout
    got = node.rows("t")
    return got == ROWS, f"expected {ROWS} after writing a scan back, got {got}: {said.strip().splitlines()[-1]}"


run(case)
