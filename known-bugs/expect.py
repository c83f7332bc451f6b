"""Runs scripts that show bugs on real processes. It expects those of known bugs to fail, and those of fixed ones to pass.

A script exits with 1 while its bug shows, 0 once the behaviour is right, and 2 if it cannot set its case up. One that
no longer fails gets the line "# Fixed." and loses its line in README.md. Those in timed.txt are slow, or depend on a race,
a clock or a heap's size. They run only when named or with --all, and a known bug's outcome is then only reported.
"""

import argparse
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).parent
CORES_FOR_A_SCRIPT = 4
SECONDS_FOR_A_SCRIPT = 600
OUTCOMES = {0: "did not show", 1: "shows"}


def name_of(script: Path) -> str:
    """As the README has it: damage/07 for damage/07-restore-cannot-choose-again.py."""
    words = script.stem.split("-")
    return f"{script.parent.name}/{'-'.join(words[:2] if words[0] == 'known' else words[:1])}"


def is_fixed(script: Path) -> bool:
    return "# Fixed." in script.read_text().splitlines()


def behaves_as_expected(script: Path, control: bool, timed: set[str]) -> bool:
    start = time.monotonic()
    command = ["timeout", "--signal=INT", "--kill-after=60", str(SECONDS_FOR_A_SCRIPT), sys.executable, str(script)]
    done = subprocess.run([*command, *(["--control"] if control else [])], stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                          stderr=subprocess.STDOUT, text=True, errors="replace")
    name = name_of(script)
    expected = done.returncode == 0 if is_fixed(script) else done.returncode == (0 if control else 1) or name in timed
    last_line = done.stdout.strip().rpartition("\n")[2][:200]
    print(f"{name} {OUTCOMES.get(done.returncode, 'could not run')} ({time.monotonic() - start:.0f} s): "
          + (last_line if expected else f"UNEXPECTED\n{done.stdout[-4000:]}"), flush=True)
    return expected


def main() -> int:
    parser = argparse.ArgumentParser(prog="bin/test-known-bugs", description=__doc__)
    parser.add_argument("names", nargs="*", metavar="NAME", help="such as caveats or caveats/08")
    parser.add_argument("--all", action="store_true", help="also run the scripts in timed.txt")
    parser.add_argument("--control", action="store_true", help="leave each trigger out, and expect the script to pass")
    arguments = parser.parse_args()

    scripts = sorted([*HERE.glob("*/[0-9][0-9]*.py"), *HERE.glob("*/known-*.py")])
    readme = (HERE / "README.md").read_text()
    unlisted = [name_of(script) for script in scripts if not is_fixed(script) and f"`{name_of(script)}`" not in readme]
    if unlisted:
        parser.error(f"known-bugs/README.md lacks {', '.join(unlisted)}.")
    chosen = [script for script in scripts if name_of(script).startswith(tuple(arguments.names or [""]))]
    if not chosen:
        parser.error("No script has such a name.")

    timed = set((HERE / "timed.txt").read_text().split())
    if not arguments.names and not arguments.all:
        chosen = [script for script in chosen if name_of(script) not in timed]
    with ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // CORES_FOR_A_SCRIPT)) as pool:
        results = list(pool.map(lambda script: behaves_as_expected(script, arguments.control, timed), chosen))
    print(f"{results.count(True)} of {len(results)} scripts of known bugs behaved as expected")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
