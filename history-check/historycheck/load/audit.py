"""The last calls, once the faults are over: every server must answer, and builds must end."""

import time
from concurrent.futures import ThreadPoolExecutor

from .operator import Builder
from .session import Client, Index


def audit(builder: Builder, lull_seconds: float) -> None:
    for index in builder.session.indexes:
        builder.lift_limit(index)

    aborted = builder.create(max_rows_per_second=1)
    _look_up_everywhere(builder, aborted, quiet=False)
    builder.abort(aborted)
    _look_up_everywhere(builder, aborted, quiet=False)
    builder.insist("status", {}, aborted.note())
    builder.drop(aborted)

    _build_beside_a_compaction(builder)
    if lull_seconds:
        _build_with_a_lull(builder, lull_seconds)
    for index in builder.session.indexes:
        if becomes_ready(builder, index):
            _look_up_everywhere(builder, index, quiet=True)
            builder.insist("verify", {}, index.note())
    scan_everywhere(builder)


def scan_everywhere(client: Client) -> None:
    for server in client.run.servers:
        client.insist("scan", {}, {"final": True}, server)
    client.insist("scan", {"at": client.session.latest_instant})
    client.insist("table", {})


def _build_beside_a_compaction(builder: Builder) -> None:
    """Nothing is being written, so an index that had no debt must get none from the compaction's files."""
    with ThreadPoolExecutor() as threads:
        compaction = threads.submit(Client(builder.session, "compactor").insist, "compact", {"purge": True})
        index = builder.create(max_rows_per_second=None)
        ready = becomes_ready(builder, index)
        while ready and not compaction.done():
            _look_up_everywhere(builder, index, quiet=True)
        compaction.result()


def _build_with_a_lull(builder: Builder, seconds: float) -> None:
    """Idle workers let their pieces go, and the build must then finish from the store."""
    index = builder.create(max_rows_per_second=1)
    builder.run.api.hang_up()
    time.sleep(seconds)
    builder.insist("status", {}, index.note())
    builder.lift_limit(index)


def becomes_ready(builder: Builder, index: Index) -> bool:
    """Waits until the index has no debt, after which it alone must answer."""
    while True:
        status = builder.insist("status", {}, index.note())
        if not status.ok or status.reply["state"] == "failed":
            return False
        if status.reply["state"] == "ready" and status.reply["debt_files"] == 0:
            return True
        time.sleep(0.2)


def _look_up_everywhere(builder: Builder, index: Index, quiet: bool) -> None:
    for server in builder.run.servers:
        condition = builder.table.condition(index.columns, index.layout, builder.random)
        builder.insist("lookup", condition, index.note() | {"quiet": quiet}, server)
