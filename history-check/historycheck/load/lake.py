"""Where writers that know nothing of indexes put the files that they register."""

import os
import subprocess
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class Lake:
    """A folder that the servers see at the same path, or s3://bucket/prefix at $AWS_ENDPOINT_URL."""

    place: str

    def put(self, name: str, content: bytes) -> str | None:
        """Returns the file's URI, or None if the store is away."""
        if self.place.startswith("s3://"):
            url = f"{os.environ['AWS_ENDPOINT_URL']}/{self.place.removeprefix('s3://')}/{name}"
            user = f"{os.environ['AWS_ACCESS_KEY_ID']}:{os.environ['AWS_SECRET_ACCESS_KEY']}"
            return f"{self.place}/{name}" if s3_put(url, user, content) else None
        path = Path(self.place, name).absolute()
        path.write_bytes(content)
        return path.as_uri()


def s3_put(url: str, user: str, content: bytes) -> bool:
    """Makes a bucket or an object. curl signs the request."""
    command = ["curl", "--silent", "--fail", "--noproxy", "*", "--max-time", "3", "--request", "PUT", url]
    command += ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", user, "--data-binary", "@-"]
    command += ["--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
    command += ["--header", "Content-Type: application/octet-stream"]
    return subprocess.run(command, input=content, capture_output=True, check=False).returncode == 0
