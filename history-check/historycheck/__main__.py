"""The command line of bin/check-history."""

import argparse
import asyncio
import json
import random
import shutil
import sys
import tempfile
from pathlib import Path

from .failover.trial import failover
from .failover.victim import victim
from .faults.cluster import NODE_OPTIONS
from .faults.kinds import KINDS
from .faults.network import unshare
from .faults.trial import trial
from .judge.history import judge
from .load.driver import record
from .record import CALLS, read_calls, read_faults


def main() -> int:
    parser = _parser()
    options = parser.parse_args()
    if options.command in ("run", "record", "failover") and options.dir and (options.dir / CALLS).exists():
        parser.error(f"Cannot record into {options.dir}: it holds a record. Give another --dir.")
    if options.command == "failover" and bool(options.url) != bool(options.data):
        parser.error("Cannot use only one of --url and --data. Give both, or neither to start a cluster here.")
    if options.command == "failover" and options.slow_upload_store and (options.url or options.store != "s3"):
        parser.error("Cannot slow a store that is not started here. Give --store s3, and no --url.")
    if options.command == "run" and not 0 <= options.share_held <= 1:
        parser.error(f"Invalid share, {options.share_held:g}: it must be from 0 to 1.")
    if options.command == "run" and options.drives != 1 and (options.drives < 1 or options.store != "s3"):
        parser.error(f"Cannot use {options.drives} drives. Give --store s3, and at least one.")
    if options.command == "run" and options.several_stores and options.separate:
        parser.error("Cannot use --several-stores with --separate.")
    if options.command == "run" and options.lose_store and not (options.several_stores and options.store == "folder"):
        parser.error("Cannot lose a store without --several-stores and --store folder.")
    if options.command == "run" and options.engines and options.several_stores and options.store == "s3":
        parser.error("Cannot use --engines with several MinIOs: PyIceberg takes one endpoint.")
    if options.command == "record" and options.engines and not options.source:
        parser.error("Cannot use --engines without --source.")
    match options.command:
        case "node-options":
            print(*NODE_OPTIONS)
        case "record":
            record(options)
        case "judge":
            return _judge(options.dir, [])
        case "victim":
            victim(options.url, options.node)
        case "failover":
            return 0 if failover(options.dir.resolve(), options) else 1
        case "run":
            if options.separate:
                unshare()
            folder = (options.dir or Path(tempfile.mkdtemp(prefix="tidemark-history-"))).resolve()
            print(
                f"Seed {options.seed}, {options.store} store, {options.seconds:g} s of faults, in {folder}", flush=True
            )
            asyncio.run(trial(folder, options))
            if _judge(folder, options.require):
                return 1
            if not options.dir:
                shutil.rmtree(folder)
    return 0


def _judge(folder: Path, required: list[str]) -> int:
    verdict = judge(read_calls(folder), read_faults(folder))
    verdict.required = required
    print(verdict.text())
    print(json.dumps(verdict.summary()))
    if verdict.passed:
        return 0
    # Only the end of a long log may be kept.
    sys.stdout.flush()
    print(verdict.text(only_failures=True), f"The record is in {folder}", sep="\n", file=sys.stderr)
    return 1


def _parser() -> argparse.ArgumentParser:
    load = argparse.ArgumentParser(add_help=False)
    load.add_argument("--seconds", type=float, default=60, help="how long the load lasts (default: 60)")
    load.add_argument("--rate", type=float, default=1, help="multiplies the clients' pace (default: 1)")
    load.add_argument(
        "--lull", type=float, default=0, help="seconds for which the last builds stand half done (default: 0)"
    )
    load.add_argument(
        "--seed", type=int, default=random.randrange(10**6), help="draws rows and faults, and names the tables"
    )
    load.add_argument("--bulk-rows", type=int, default=0, help="adds a keyed table of this size (default: none)")
    load.add_argument(
        "--engines", action="store_true", help="also read through Spark, PyIceberg and the connectors' clients"
    )

    program = argparse.ArgumentParser(add_help=False)
    program.add_argument(
        "--program", type=Path, default=Path(__file__).parents[2] / "bin/tidemark", help="the tidemark command"
    )

    parser = argparse.ArgumentParser(
        prog="check-history", description="Checks Tidemark's promises from outside, under faults."
    )
    commands = parser.add_subparsers(dest="command", required=True)

    run = commands.add_parser(
        "run", parents=[load, program], help="start a cluster here, record it under faults, and judge the record"
    )
    run.add_argument(
        "--dir", type=Path, help="keeps the record and the logs (default: a temporary folder, kept on failure)"
    )
    run.add_argument("--store", choices=["s3", "folder"], default="s3", help="s3 is MinIO behind proxies (default: s3)")
    run.add_argument("--drives", type=int, default=1, help="of the main store's MinIO, such as 4 (default: 1)")
    run.add_argument("--separate", action="store_true", help="give each node its own network and disk; needs root")
    run.add_argument("--several-stores", action="store_true", help="add two data and two upload stores, which go away")
    run.add_argument("--lose-store", action="store_true", help="with several folders, lose and retire one on the way")
    clocks = run.add_mutually_exclusive_group()
    clocks.add_argument("--stop-clocks", action="store_true", help="also suspend nodes with their clocks; needs cc")
    clocks.add_argument("--faketime", type=Path, help="libfaketimeMT.so.1, with which the nodes' clocks are moved")
    run.add_argument("--trust-clocks", action="store_true", help="give the nodes that option; not with an upgrade")
    run.add_argument("--servers", type=int, default=3, help="(default: 3)")
    run.add_argument("--workers", type=int, default=2, help="(default: 2)")
    run.add_argument("--fault", action="append", choices=KINDS, help="make only these kinds (default: all)")
    run.add_argument("--set", action="append", default=[], metavar="NAME=VALUE", help="overrides a node setting")
    run.add_argument("--require", nargs="+", default=[], metavar="FIGURE", help="fail if one of these figures is 0")
    run.add_argument("--at-once", type=int, default=2, help="how many faults may overlap (default: 2)")
    run.add_argument(
        "--upgrade-from",
        type=Path,
        metavar="PROGRAM",
        help="bin/tidemark of the last release, which the nodes run until --share-held has passed",
    )
    run.add_argument(
        "--share-held",
        type=float,
        default=0.5,
        help="the share of --seconds before the feature level may rise; with 1 it never does (default: 0.5)",
    )

    remote = commands.add_parser("record", parents=[load], help="record a running cluster; SIGTERM ends the load early")
    remote.add_argument("--dir", type=Path, required=True, help="receives the record")
    remote.add_argument(
        "--url", action="append", required=True, help="a server; give each. The token is $TIDEMARK_TOKEN"
    )
    remote.add_argument("--worker", action="append", default=[], help="a worker's URL, to count its reads from peers")
    remote.add_argument("--java-writer", help="the URL of a running 'check-history java-writer URL SERVER_URL...'")
    remote.add_argument("--lake", help="a folder or s3://bucket/prefix that the servers --allow, for registered files")
    remote.add_argument(
        "--source", type=Path, help="an empty folder for a table to follow; see docs/history-check.md for its catalog"
    )
    remote.add_argument("--delta-source", type=Path, help="a new folder that the servers --allow, for a Delta table")

    commands.add_parser("judge", help="judge a record").add_argument(
        "--dir", type=Path, required=True, help="holds the record"
    )
    peak = commands.add_parser(
        "failover", parents=[program], help="time kills and freezes of the sequencer at peak load"
    )
    peak.add_argument("--dir", type=Path, required=True, help="receives the record and the benchmark's report")
    peak.add_argument("--url", action="append", help="a server that runs as a victim; give each (default: start some)")
    peak.add_argument("--data", help="with --url, a place for the benchmark's files that the servers --allow")
    peak.add_argument("--store", choices=["s3", "folder"], default="folder", help="with no --url (default: folder)")
    peak.add_argument(
        "--slow-upload-store", action="store_true", help="with --store s3, add two upload stores, one ten times slower"
    )
    peak.add_argument("--faults", type=int, default=10, help="the fewest kills, and the fewest freezes (default: 10)")
    peak.add_argument("--rate", type=float, default=10, help="times the standard ingest (default: 10)")
    peak.add_argument("--seed", type=int, default=random.randrange(10**6), help="draws the rows")
    peak.add_argument("bench", nargs="*", help="after --, further options of tidemark bench lookup")

    harmed = commands.add_parser("victim", help="run a server, and kill or freeze it when failover's turns come")
    harmed.add_argument("--url", required=True, help="the server's own --url")
    harmed.add_argument("node", nargs="+", help="after --, the command that runs the server")

    commands.add_parser("node-options", help="print the options that make nodes do their rare work often")
    return parser


if __name__ == "__main__":
    sys.exit(main())
