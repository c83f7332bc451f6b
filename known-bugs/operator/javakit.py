"""Runs a Java source file of this folder with stock Spark's jars, which hold Iceberg Java."""
import glob
import subprocess
from pathlib import Path


def java(program, *arguments):
    homes = [*glob.glob("/usr/lib/jvm/*"), ".tools/jdk17/lib/jvm"]
    home = next(h for h in homes if Path(h, "bin/javac").exists() and 'VERSION="17' in Path(h, "release").read_text())
    command = [f"{home}/bin/java", "-Xmx512m", "-XX:TieredStopAtLevel=1", "-cp", Path(".tools/spark.classpath").read_text().strip(),
               Path(__file__).parent / program, *map(str, arguments)]
    done = subprocess.run(command, capture_output=True, text=True, timeout=200)
    assert done.returncode == 0, done.stderr[-2000:]
    return [line.removeprefix("READ ") for line in done.stdout.splitlines() if line.startswith("READ ")]
