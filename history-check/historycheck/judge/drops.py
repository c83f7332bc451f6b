"""Judges whether dropped indexes stayed away, although a copy of their creation may still have been on its way."""

from collections import defaultdict
from math import inf

from ..record import Call
from .builds import Build
from .order import HighWater
from .verdict import Promise, Verdict


def judge_drops(calls: list[Call], builds: list[Build], seen: HighWater, verdict: Verdict) -> None:
    listings = defaultdict(list)
    for call in calls:
        if call.kind == "table" and call.ok:
            for index in call.reply["indexes"]:
                listings[index["name"]].append(call)
    for build in builds:
        creations = [call for call in build.calls if call.kind == "create_index"]
        drops = [call for call in build.calls if call.kind == "drop" and not call.unknown]
        dropped = min((call.end for call in drops), default=inf)
        sightings = listings[build.name] + [call for call in build.calls if call.ok]
        ghosts = [call for call in sightings if dropped < call.start and call.end < build.name_reused]
        if drops:
            verdict.require(Promise.DROPS_ARE_FINAL, not ghosts, *ghosts[:1], "found", build.name, "after", drops[0])
        for call in creations:
            if call.ok:
                known, witness = seen.before(creations[0].start)
                is_new = call.reply["plan_instant"] > known
                verdict.require(Promise.DROPS_ARE_FINAL, is_new, call, "got an index from before", witness)
