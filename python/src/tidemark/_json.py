import base64
import math
from collections.abc import Mapping, Sequence
from datetime import date, time, timedelta
from decimal import Decimal
from uuid import UUID

import pyarrow as pa


def to_json(value: object) -> object:
    """Spells Python's, Arrow's and NumPy's values as the HTTP API takes them."""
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
        case Sequence():
            return [to_json(element) for element in value]
        case _:
            return to_json(pa.scalar(value))
