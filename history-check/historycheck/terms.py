"""What an index's term means: a column, a struct's field or each element of a list, perhaps under functions."""

import re
from collections.abc import Callable
from typing import Any

_FUNCTIONS: dict[str, Callable[[str], str]] = {
    "upper": str.upper,
    "lower": str.lower,
    "no_spaces": lambda text: "".join(text.split()),
}


def column_of(term: str) -> str:
    return re.sub(r"\w+\(|[.\[)].*", "", term)


def in_list(term: str) -> bool:
    return "[]" in term


def apply_functions(term: str, value: Any) -> Any:
    for name in reversed(re.findall(r"(\w+)\(", term)):
        value = None if value is None else _FUNCTIONS[name](value)
    return value


def values_of(term: str, cell: Any) -> list[Any]:
    """The record has a list as a tuple, and a struct as a tuple of pairs."""
    values = [cell]
    for step in re.findall(r"\[]|\.\w+", term):
        if step == "[]":
            values = [element for value in values for element in value or ()]
        else:
            values = [dict(value or ()).get(step[1:]) for value in values]
    return [apply_functions(term, value) for value in values]
