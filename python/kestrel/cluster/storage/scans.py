"""Has the nodes answer a question about many files, each from those on its own disk. `crates/store/src/scan` answers."""

import base64
import json
import random
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from functools import partial
from typing import NamedTuple

import numpy as np

from kestrel import _native
from kestrel.cluster.catalog.manifest import DurableFile
from kestrel.cluster.membership import NODES_ASKED_AT_ONCE
from kestrel.cluster.storage.reading import Peer, SealedFolder, first_answer, likeliest_first

#: The arrays that answer for one file. There are none if it has nothing to tell, and None says to fetch it instead.
Scanned = list[_native.Blob] | None
#: A request names at most this many files.
_FILES_MAX = 256
#: The most numbers that one request carries.
NUMBERS_MAX = 1 << 17


class Held(NamedTuple):
    """A file with the nodes to ask. Without its `place` it can be sent to a worker, but is looked for nowhere else."""

    #: Its path and its checksum.
    named: tuple[str, str]
    size: int
    peers: list[Peer]
    place: tuple[SealedFolder, DurableFile] | None

    @classmethod
    def of(cls, folder: SealedFolder, file: DurableFile) -> "Held":
        """The file where its folder last saw it."""
        peers = folder.sound_peers(folder.file(file.name))
        return cls((file.path(folder.folder), file.checksum), file.size, peers, (folder, file))


def packed(array: np.ndarray) -> str:
    """An array, as a question holds it."""
    return base64.b64encode(array.tobytes()).decode()


def key(column: str, *, is_hashed: bool = False) -> dict[str, object]:
    """Names a column whose values are known by numbers: integers by themselves, and text or bytes by `keys.hashes`."""
    return {"column": column, "is_hashed": is_hashed}


def scan_one(client: _native.StoreClient, file: Held, question: object) -> Scanned:
    """The answer for one file, from any good copy. If it has a `place`, `client` must be that folder's."""
    ask = partial(client.scan, files=[file.named], scan=json.dumps(question))
    if file.place:
        return file.place[0].ask_any(file.place[1], ask)[0]
    return first_answer(ask, likeliest_first(client, file.peers))[0]


def scan(
    client: _native.StoreClient,
    files: Sequence[Held],
    question: Callable[[], object],
    width: int = NODES_ASKED_AT_ONCE,
) -> Iterator[tuple[int, Scanned]]:
    """Each file's index and its answer, as they come. Up to `width` nodes work at once, each on one request.

    `question` is called for each request, so that what has been learned so far can narrow it.
    `client` must be that of the files' folders, or they would not learn which nodes are silent.
    """

    def ask(peer: Peer | None, share: list[int]) -> list[Scanned]:
        if peer is None:
            return [scan_one(client, files[share[0]], question())]
        try:
            return client.scan(peer, [files[at].named for at in share[:_FILES_MAX]], json.dumps(question()))
        except _native.StoreError:
            return []

    waiting = deque(_shares(files).items())
    random.shuffle(waiting)  # Or all who ask at one time would crowd the same nodes.
    calls: dict[Future[list[Scanned]], tuple[Peer | None, list[int]]] = {}
    with ThreadPoolExecutor(width) as pool:
        while waiting or calls:
            while waiting and len(calls) < width:
                request = waiting.popleft()
                calls[pool.submit(ask, *request)] = request
            for call in wait(calls, return_when=FIRST_COMPLETED).done:
                (peer, share), answers = calls.pop(call), call.result()
                if rest := share[len(answers) :]:
                    # Once a node has failed, each of its files is asked for wherever it has a copy.
                    waiting.append((peer if answers else None, rest))
                yield from zip(share, answers, strict=False)


def _shares(files: Sequence[Held]) -> dict[Peer | None, list[int]]:
    """Gives each file to that one of its holders which has the fewest bytes so far."""
    shares, sizes = defaultdict(list), Counter[Peer | None]()
    for at, file in enumerate(files):
        peer = min(file.peers, key=sizes.__getitem__, default=None)
        shares[peer].append(at)
        sizes[peer] += file.size
    return shares
