"""Runs the clients of all tables against the given servers, and leaves a record."""

import signal
import sys
import threading
import time
from argparse import Namespace
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor, wait
from functools import partial

from ..record import NO_REPLY, Call, Recorder, now
from .api import Api
from .audit import audit
from .bulk import Bulk
from .engines import Engines
from .flicker import flicker
from .follower import Follower
from .lake import Lake
from .merger import Merger
from .operator import Builder, Janitor
from .pruner import Pruner
from .reader import Reader
from .recycler import recycle
from .session import Client, GaveUp, Run, Session
from .tables import ALL_COLUMNS, bulk_table, tables
from .writer import Writer

LOAD_BEGINS = "The load begins."
_PATIENCE_SECONDS = 180


def record(options: Namespace) -> None:
    """SIGTERM ends the load early. The audit follows in either case."""
    recorder = Recorder(options.dir)
    api = Api(recorder, ALL_COLUMNS)
    lake = Lake(options.lake) if options.lake else None
    run = Run(api, options.url, lake, options.seed, options.rate, deadline=now() + _PATIENCE_SECONDS)
    sessions = [Session(run, table) for table in tables(options.seed)]
    large = [Session(run, bulk_table(options.seed, options.bulk_rows))] if options.bulk_rows else []
    bulks = [Bulk(session) for session in large]
    followers = [Follower(run, options.source)] if options.source else []
    pruners = [Pruner(run, ["id"]), Pruner(run, [])]
    own = sessions + [pruner.session for pruner in pruners]
    mergers: list[Merger] = []
    engines = Engines(run, options.dir) if options.engines else None
    signal.signal(signal.SIGTERM, lambda *_: run.stopping.set())

    def end_load() -> None:
        run.stopping.wait(options.seconds)
        run.deadline = now() + _PATIENCE_SECONDS + options.lull
        run.stopping.set()

    def follow_delta() -> None:
        """So that a table is also made at the newest feature level, amid the faults."""
        if Client(pruners[0].session, "delta").await_newest_level():
            follower = Follower(run, options.delta_source, delta=True)
            followers.append(follower)
            follower.create()
            _together(run, [*follower.clients(), *(engines.clients(follower) if engines else [])])

    def merge(latest_by: str | None) -> None:
        if Client(pruners[0].session, f"merger-{latest_by}").await_newest_level():
            merger = Merger(run, latest_by)
            merger.create()
            mergers.append(merger)
            _together(run, merger.clients())

    def subjects() -> list[Session | Follower]:
        return [*own, *followers]

    try:
        creations = [partial(_create, one) for one in own + large]
        _together(run, [*creations, *(one.create for one in followers)])
        _together(run, (bulk.build for bulk in bulks))
        if engines:
            engines.connect(followers[0])
        run.deadline = float("inf")
        print(LOAD_BEGINS, flush=True)
        builders = [Builder(session) for session in sessions]
        clients = [work for builder in builders for work in _clients(builder)]
        clients += [partial(_read_totals, run, worker) for worker in options.worker]
        clients += [work for follower in followers for work in follower.clients()]
        clients += [work for bulk in bulks for work in bulk.clients()]
        clients += [work for pruner in pruners for work in pruner.clients()]
        if engines:
            clients += [work for subject in subjects() for work in engines.clients(subject)]
        clients += [follow_delta] if options.delta_source else []
        clients += [partial(merge, "seq"), partial(merge, None)]
        if options.java_writer:
            clients += [Writer(session, "java", options.java_writer).work for session in sessions]
        _together(run, [end_load, partial(recycle, run), partial(flicker, sessions[0]), *clients])
        builders += [pruner.builder for pruner in pruners] + [merger.builder for merger in mergers]
        _together(run, (partial(audit, builder, options.lull) for builder in builders))
        _together(run, [*(follower.audit for follower in followers), *(bulk.audit for bulk in bulks)])
        if engines:
            _together(run, (partial(engines.audit, subject) for subject in subjects()))
    except GaveUp as who:
        recorder.add(Call("gave_up", "", "", now(), now(), {"client": str(who)}, NO_REPLY, {}))
    finally:
        for thread in threading.enumerate():
            if thread is not threading.current_thread():
                thread.join()
        for follower in followers:
            follower.close()
        if engines:
            engines.close()
        recorder.close()
    if abs(step := time.time() - now()) > 1:
        print(f"This machine's clock was set by {step:+.0f} s, so the timeline's times will not fit.", file=sys.stderr)


def _create(session: Session) -> None:
    client = Client(session, "owner")
    if client.call("table", {}).ok:
        raise SystemExit(f"Cannot record: table {session.table.name} exists. Give another --seed.")
    created = client.insist("create_table", session.table.definition())
    if not created.ok and created.error != "exists":
        raise SystemExit(f"Cannot create table {session.table.name}: {created.reply}")
    Writer(session, "first", session.run.servers[0]).preload()


def _clients(builder: Builder) -> Iterable[Callable[[], None]]:
    session = builder.session
    yield builder.work
    yield Janitor(session, "janitor").work
    for number, server in enumerate(session.run.servers):
        yield Writer(session, f"w{number}", server).work
        for twin in "ab":
            yield Reader(session, f"r{number}{twin}", server).work


def _read_totals(run: Run, worker: str) -> None:
    """They end with the worker's process, so they are read all the time."""
    while not run.stopping.wait(1):
        run.api.call("stats", "", worker, {}, {}, 1)


def _together(run: Run, works: Iterable[Callable[[], None]]) -> None:
    """Runs each on a thread of its own. One that fails ends the load."""

    def guarded(work: Callable[[], None]) -> None:
        try:
            work()
        except BaseException as failure:
            print(f"A client ends the load: {failure!r}", file=sys.stderr)
            run.stopping.set()
            raise

    with ThreadPoolExecutor(max_workers=1000) as threads:
        outcomes = [threads.submit(guarded, work) for work in works]
        # Python handles a signal that another thread has taken only once the main thread wakes.
        while wait(outcomes, timeout=0.5).not_done:
            pass
        for outcome in outcomes:
            outcome.result()
