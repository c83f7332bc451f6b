class TidemarkError(Exception):
    """`code` is one of the HTTP API's, such as `not_found`. After `unavailable`, a change may or may not have been made."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"
