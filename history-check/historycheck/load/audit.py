"""The last calls, once the faults are over: every server must answer, and builds must end."""

import time

from .operator import Builder
from .session import Index


def audit(builder: Builder) -> None:
    for index in builder.session.indexes:
        builder.insist("limit", {"max_rows_per_second": None}, index.note())

    aborted = builder.create(max_rows_per_second=1)
    _look_up_everywhere(builder, aborted, quiet=False)
    builder.insist("abort", {}, aborted.note())
    _look_up_everywhere(builder, aborted, quiet=False)
    builder.insist("status", {}, aborted.note())
    builder.drop(aborted)

    builder.create(max_rows_per_second=None)
    for index in builder.session.indexes:
        if _becomes_ready(builder, index):
            _look_up_everywhere(builder, index, quiet=True)
            builder.insist("verify", {}, index.note())
    for server in builder.run.servers:
        builder.insist("scan", {}, {"final": True}, server)
    builder.insist("scan", {"at": builder.session.latest_instant})
    builder.insist("table", {})


def _becomes_ready(builder: Builder, index: Index) -> bool:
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
