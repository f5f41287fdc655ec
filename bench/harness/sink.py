"""The yardstick: what it costs only to receive doubles over TCP, and to do nothing with them."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

_BUFFER_BYTES = 4 << 30
_CHUNK_BYTES = 1 << 20
# With several senders the receiver never sleeps, which would make it look dearer than it is.
_SENDERS = 4
_PASSES = 3


def _send(address: tuple[str, int]) -> None:
    chunk = np.random.default_rng().random(_CHUNK_BYTES // 8).tobytes()
    with socket.create_connection(address) as link:
        for _ in range(_BUFFER_BYTES // _CHUNK_BYTES // _SENDERS):
            link.sendall(chunk)


def _cpu_s_to_fill(buffer: memoryview) -> float:
    with socket.create_server(("127.0.0.1", 0)) as server, ThreadPoolExecutor(_SENDERS) as pool:
        for _ in range(_SENDERS):
            pool.submit(_send, server.getsockname())
        links = [server.accept()[0] for _ in range(_SENDERS)]
        began = time.thread_time()
        for index, offset in enumerate(range(0, _BUFFER_BYTES, _CHUNK_BYTES)):
            link = links[index % _SENDERS]
            assert link.recv_into(buffer[offset:], _CHUNK_BYTES, socket.MSG_WAITALL) == _CHUNK_BYTES
        cpu_s = time.thread_time() - began
    for link in links:
        link.close()
    return cpu_s


def sink_values_per_cpu_s() -> float:
    """The best of a few passes over a buffer that is already faulted in, but far beyond any cache."""
    buffer = np.ones(_BUFFER_BYTES, np.uint8).data
    return _BUFFER_BYTES / 8 / min(_cpu_s_to_fill(buffer) for _ in range(_PASSES))
