"""The promises, and the evidence for and against each."""

from collections import Counter, defaultdict
from enum import Enum

from ..record import Json


class Promise(Enum):
    COMMITS_ONCE = "A commit has one instant, in real-time order, and a part commits once"
    ONE_HISTORY = "All servers show one timeline, with each commit once, at its instant and its time"
    DURABLE = "A scan has every acknowledged commit, whole and once, and no other"
    FRESH = "A read of the latest instant sees all that was acknowledged before it"
    EXACT = "A lookup returns exactly the matching live rows of its instant"
    ONE_ORDER = "Lookups at one instant give their rows in one order"
    RETENTION = "An instant is expired past the retention, and not before"
    INDEX_ANSWERS = "An index with no debt answers without scanning"
    ONLY_READY_SERVES = "Only a ready index answers, and it never says not_ready"
    STATES_ARE_FINAL = "Ready and failed are final, and only an abort fails a sound build"
    DROPS_ARE_FINAL = "A dropped index or table stays away"
    LIMITS_STAY = "A build has its last rate limit"
    COLUMNS_STAY = "An added column is in every later view of its table"
    LEVEL_RISES = "A table's feature level never falls, and rises once no node holds it down"
    DURABLE_PROGRESS = "A build's progress never goes back"
    HONEST_ERRORS = "No reply is malformed, a bug, damage, or a groundless refusal"
    RECOVERS = "After the faults every commit has an outcome, builds end and all servers answer"


class Verdict:
    def __init__(self) -> None:
        self.checks: Counter[Promise] = Counter()
        self.violations: defaultdict[Promise, list[str]] = defaultdict(list)
        self.figures: Json = {}
        self.required: list[str] = []

    def require(self, promise: Promise, holds: bool, *evidence: object) -> None:
        self.checks[promise] += 1
        if not holds:
            self.violations[promise].append(" ".join(map(str, evidence)))

    @property
    def passed(self) -> bool:
        """A promise that the record never tested does not pass."""
        return not self.violations and not self._lacking and all(self.checks[promise] for promise in Promise)

    @property
    def _lacking(self) -> list[str]:
        return [name for name in self.required if not self.figures.get(name)]

    def text(self, only_failures: bool = False) -> str:
        lines = []
        for promise in Promise:
            broken = self.violations.get(promise, [])
            outcome = f"BROKEN {len(broken)}x" if broken else "kept" if self.checks[promise] else "UNTESTED"
            if only_failures and outcome == "kept":
                continue
            lines.append(f"{outcome:<12}{self.checks[promise]:>8} checks  {promise.value}")
            lines += [f"    {evidence[:600]}" for evidence in broken[:5]]
        return "\n".join(lines + [f"UNTESTED: the record has no {name}" for name in self._lacking])

    def summary(self) -> Json:
        violations = {promise.name.lower(): len(broken) for promise, broken in self.violations.items()}
        return {"passed": self.passed, "violations": violations} | self.figures
