"""A small record of a cluster that kept every promise. Tests doctor its calls, which they find by label."""

import json
from copy import deepcopy
from typing import Any

from historycheck.judge.history import judge
from historycheck.judge.verdict import Verdict
from historycheck.load.tables import COLUMNS, Table
from historycheck.record import Call, Fault, Json, parse_calls

A1, B1, C1 = ["a", 0, "E1", 1, "a1"], ["b", 0, "E1", 2, "b1"], ["c", 0, None, 3, "c1"]
A2, A3 = ["a", 0, "E1", 1, "a2"], ["a", 0, "N1", 1, "a3"]
HELD, REFUSED, DOUBT1, DOUBT2 = (
    ["d", 0, "E2", 4, "d1"],
    ["e", 0, "E1", 5, "e1"],
    ["f", 0, "W", 6, "f1"],
    ["g", 0, "W", 6, "g1"],
)
READY, ABORTED = {"index": "i", "build": 0}, {"index": "j", "build": 1}


def event(instant: int, second: int, request_id: str) -> Json:
    return {"instant": instant, "time": f"1970-01-01T00:00:{second:02}Z", "kind": "commit", "detail": request_id}


EVENTS = [event(3, 5, "r1"), event(6, 12, "r2"), event(8, 21, "r5")]


class Sample:
    """Calls follow one another, one a second."""

    def __init__(self) -> None:
        self.calls: dict[str, Call] = {}
        self.faults: list[Fault] = []
        self.add(
            "create",
            "create_table",
            Table("t", ["id"], 10, 20, 10, 3).definition(),
            {"instant": 1, "oldest_instant": 1},
        )
        self.add("table", "table", {}, table(1))
        self.upload("held", [HELD])
        self.upload("refused", [REFUSED])
        self.upload("first", [A1, B1, C1])
        self.commit("first", "r1", ["first"], {"instant": 3})
        self.add("plan", "create_index", {"name": "i", "columns": ["postcode"]}, status("building", 0), READY)
        self.add("early lookup", "lookup", {"equals": "E1"}, {"error": "not_ready"}, READY, 409)
        self.add("progress", "status", {}, status("building", 2), READY)
        self.add("more progress", "status", {}, status("building", 3), READY)
        self.upload("upserts", [A2, A3])
        self.add("deletes", "upload", {"kind": "deletes", "columns": ["id"], "rows": [["b"]]}, {"part": "deletes"})
        self.commit("unknown", "r2", ["upserts", "deletes"], {"error": "unavailable"}, 503)
        self.commit("second", "r2", ["upserts", "deletes"], {"instant": 6})
        self.commit("repeat", "r2", ["upserts", "deletes"], {"instant": 6})
        self.commit("reused part", "r3", ["first"], {"error": "refused"}, 409)
        self.commit("refused", "r4", ["refused"], {"error": "refused"}, 409)
        self.add("ready", "status", {}, status("ready", 3), READY)
        self.add("old lookup", "lookup", {"equals": "E1", "at": 3}, rows(3, A1, B1), READY)
        self.add("stamps", "lookup", {"equals": "E1", "at": 3, "columns": ["stamp"]}, rows(3, *stamps(A1, B1)), READY)
        self.add("lookup", "lookup", {"equals": "E1"}, rows(7), READY)
        self.commit("held", "r5", ["held"], {"instant": 8})
        self.add("prefix", "lookup", {"prefix": "E"}, rows(8, HELD), READY | {"quiet": True})
        self.add("count", "lookup", {"from": "E2", "to": "N1", "count": True}, {"instant": 8, "count": 1}, READY)
        self.add("page 1", "scan", {"limit": 2}, rows(8, A3, C1) | {"next": "n"}, {"chain": "c"})
        self.add("page 2", "scan", {"limit": 2, "after": "n"}, rows(8, HELD), {"chain": "c"})
        self.add("verify", "verify", {}, {"exact": True, "instant": 8}, READY)
        self.add("still ready", "status", {}, status("ready", 3), READY)
        self.add("plan j", "create_index", {"name": "j", "columns": ["postcode"]}, status("building", 0, 10), ABORTED)
        self.add("limit", "limit", {"max_rows_per_second": 20}, status("building", 0, 10), ABORTED)
        self.add("limited", "status", {}, status("building", 0, 10), ABORTED)
        self.add("abort", "abort", {}, status("failed", 0, 10), ABORTED)
        self.add("failed lookup", "lookup", {"equals": "E1"}, {"error": "not_ready"}, ABORTED, 409)
        self.add("still failed", "status", {}, status("failed", 0, 10), ABORTED)
        self.add("drop j", "drop", {}, status("failed", 0, 10), ABORTED)
        self.add("add column", "add_column", {"name": "weight"}, table(11, "i"))
        self.add("listing", "table", {}, table(11, "i"))
        self.add("timeline", "timeline", {}, events(*EVENTS))
        self.add("timeline again", "timeline", {}, events(*EVENTS[1:]))
        self.add("by time", "scan", {"at_time": EVENTS[1]["time"]}, rows(7, A3, C1))
        self.add("clean", "clean", {}, {"instant": 11, "oldest_instant": 6})
        self.add("expired", "scan", {"at": 3}, {"error": "expired"}, status_code=410)
        self.upload("doubt", [DOUBT1, DOUBT2])
        self.commit("doubt", "r6", ["doubt"], {}, 0)
        self.add("scan", "scan", {}, rows(12, A3, C1, HELD))
        self.add("last scan", "scan", {}, rows(13, A3, C1, HELD), {"final": True})

    def add(
        self, label: str, kind: str, request: Json, reply: Json, note: Json | None = None, status_code: int = 200
    ) -> None:
        time = len(self.calls)
        self.calls[label] = Call(kind, "t", "s", time, time + 0.5, request, status_code, deepcopy(reply), note or {})

    def upload(self, part: str, written: list[list[object]]) -> None:
        self.add(f"upload {part}", "upload", {"kind": "rows", "columns": COLUMNS, "rows": written}, {"part": part})

    def commit(self, label: str, request_id: str, parts: list[str], reply: Json, status_code: int = 200) -> None:
        self.add(label, "commit", {"request_id": request_id, "parts": parts}, reply, None, status_code)

    def doctor(self, label: str, reply: Json, status_code: int = 200) -> None:
        self.calls[label].reply, self.calls[label].status = reply, status_code

    def verdict(self) -> Verdict:
        lines = (
            json.dumps({name: value for name, value in vars(call).items() if name != "line"})
            for call in self.calls.values()
        )
        return judge(parse_calls(lines), self.faults)


def rows(instant: int, *returned: object) -> Json:
    return {"instant": instant, "rows": list(returned), "stats": {"files_scanned": 0}}


def stamps(*written: list[Any]) -> list[list[Any]]:
    return [[None, None, None, None, row[4]] for row in written]


def table(instant: int, *indexes: str) -> Json:
    shape = {"columns": [{"name": "weight"}], "indexes": [{"name": name} for name in indexes]}
    return {"instant": instant, "oldest_instant": 1, "sequencer": "s", "feature_level": 1} | shape


def events(*shown: Json) -> Json:
    return {"events": list(shown)}


def status(state: str, rows_done: int, plan_instant: int = 4) -> Json:
    ready_instant = 7 if state == "ready" else None
    reason = "aborted" if state == "failed" else None
    return {
        "state": state,
        "reason": reason,
        "max_rows_per_second": 20,
        "rows_done": rows_done,
        "plan_instant": plan_instant,
        "ready_instant": ready_instant,
        "lock_ms": {"plan": 1},
    }
