"""Compresses JSON that might not otherwise fit in a transaction of etcd."""

import base64
import json
import zlib
from typing import Any

from kestrel.cluster.errors import Garbled


def pack(value: object) -> str:
    """The value as compressed JSON, in base64."""
    return base64.b64encode(zlib.compress(json.dumps(value, separators=(",", ":")).encode(), 3)).decode()


def unpack(text: str) -> Any:
    """The value that `pack` was given, as JSON reads it."""
    try:
        return json.loads(zlib.decompress(base64.b64decode(text)))
    except (ValueError, zlib.error):
        raise Garbled.of("of a batch, a result or their files") from None
