import base64
import math
import sys
from collections.abc import Iterable, Mapping
from datetime import date, time, timedelta
from decimal import Decimal
from typing import Any
from uuid import UUID

import pyarrow as pa


def to_json(value: object) -> object:
    """Spells the values of Python, Arrow, NumPy and pandas as the HTTP API takes them."""
    # Neither is needed here, and whoever has their values has imported them.
    numpy, pandas = sys.modules.get("numpy"), sys.modules.get("pandas")
    if (pandas and (value is pandas.NA or value is pandas.NaT)) or (numpy and value is numpy.ma.masked):
        return None
    if numpy and isinstance(value, numpy.datetime64):
        return _of_datetime64(value)
    if numpy and isinstance(value, numpy.ndarray) and value.ndim == 0:
        return to_json(value[()])
    if numpy and isinstance(value, numpy.void) and value.dtype.names:
        return [to_json(value[name]) for name in value.dtype.names]
    match value:
        case None | str() | int():
            return value
        case float():
            return value if math.isfinite(value) else {"number": str(value)}
        case Decimal():
            return format(value, "f")
        case UUID():
            return str(value)
        case date():
            return value.isoformat()
        case bytes() | bytearray() | memoryview():
            return {"base64": base64.b64encode(value).decode()}
        case time() | timedelta():
            raise TypeError(f"Cannot send a {type(value).__name__}: give the number that its column holds")
        case pa.Scalar():
            return to_json(value.as_py())
        case Mapping():
            return {name: to_json(field) for name, field in value.items()}
        case Iterable():
            return [to_json(element) for element in value]
        case _:
            return to_json(pa.scalar(value))


def _of_datetime64(value: Any) -> str | None:
    """Arrow knows no unit above a second, and NumPy overflows as it converts the least time of a finer one."""
    text = str(value)
    if text == "NaT":
        return None
    if "." in text:
        return text.rstrip("0").removesuffix(".")
    return str(value.astype("datetime64[s]" if "T" in text else "datetime64[D]"))
