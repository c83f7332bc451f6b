"""Judges whether a late copy of a rate limit undid a later one. The clients only ever raise a limit."""

import sys

from ..record import Json
from .builds import Build
from .order import HighWater
from .verdict import Promise, Verdict


def judge_limits(build: Build, verdict: Verdict) -> None:
    changes = [call for call in build.calls if call.kind == "limit"]
    building = [call for call in build.statuses if call.reply["state"] == "building"]
    asked = HighWater((_limit(call.request), call) for call in changes if call.ok)
    for call in building:
        least, witness = (_limit(call.request), call) if call.kind == "limit" else asked.before(call.start)
        verdict.require(Promise.LIMITS_STAY, _limit(call.reply) >= least, call, "has a lower limit than", witness)


def _limit(side: Json) -> int:
    return int(side["max_rows_per_second"] or sys.maxsize)
