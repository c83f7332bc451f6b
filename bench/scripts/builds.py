#!/usr/bin/env python3
"""Runs `bin/tidemark bench build --quiet` with the given flags, and prints each build's seconds on one line."""

import json
import subprocess
import sys


def main() -> None:
    run = subprocess.run(
        ["bin/tidemark", "bench", "build", "--quiet", *sys.argv[1:]], capture_output=True, text=True, check=False
    )
    if run.returncode != 0:
        raise SystemExit(f"The benchmark failed, or an answer was wrong: {run.stderr[-500:]}")
    builds = json.loads(run.stdout)["builds"]
    print(
        *(
            f"{'+'.join(build['built'])} {build['seconds']:.2f} ({build['rows'] / build['rows_per_core_second']:.0f})"
            for build in builds
        )
    )


if __name__ == "__main__":
    main()
