import json
from collections.abc import Callable

from ._errors import TidemarkError
from ._servers import Server, Servers, TryAgain
from ._types import BackupOutcome, BackupProgress


def back_up(servers: Servers, uri: str, on_progress: Callable[[BackupProgress], object] | None) -> BackupOutcome:
    advanced = False

    def attempt(server: Server) -> BackupOutcome:
        nonlocal advanced
        reply = server.open("POST", "/v1/backups", {"uri": uri}, {"Accept": "application/x-ndjson"})
        try:
            for line in reply.lines():
                message = json.loads(line)
                if "progress" in message:
                    advanced = advanced or message["progress"]["copied_objects"] > 0
                    if on_progress:
                        on_progress(message["progress"])
                elif message.get("error") == "unavailable":
                    raise TryAgain(message["message"])
                elif "error" in message:
                    raise TidemarkError(message["error"], message["message"])
                else:
                    outcome: BackupOutcome = message
                    return outcome
            raise TryAgain("The reply ended early")
        finally:
            reply.close()

    # A backup may outlast the client's patience many times, so that counts only while nothing is copied.
    while True:
        advanced = False
        try:
            return servers.retry(attempt)
        except TidemarkError as error:
            if error.code != "unavailable" or not advanced:
                raise
