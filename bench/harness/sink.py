"""The yardstick: what it costs only to receive doubles over TCP, and to do nothing with them."""

import socket
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

_BUFFER_BYTES = 4 << 30
# Senders, and bytes for each call. The cheapest way differs by machine, and by a factor of three.
_WAYS = [(1, 256 << 10), (1, 1 << 20), (1, 4 << 20), (4, 4 << 20), (16, 4 << 20)]


def _send(address: tuple[str, int], chunk: bytes, count: int) -> None:
    with socket.create_connection(address) as link:
        for _ in range(count):
            link.sendall(chunk)


def _cpu_s_to_fill(buffer: memoryview, senders: int, size: int) -> float:
    chunk = np.random.default_rng().random(size // 8).tobytes()
    with socket.create_server(("127.0.0.1", 0)) as server, ThreadPoolExecutor(senders) as pool:
        for _ in range(senders):
            pool.submit(_send, server.getsockname(), chunk, len(buffer) // size // senders)
        links = [server.accept()[0] for _ in range(senders)]
        began = time.thread_time()
        for index, offset in enumerate(range(0, len(buffer), size)):
            received = links[index % senders].recv_into(buffer[offset:], size, socket.MSG_WAITALL)
            assert received == size
        cpu_s = time.thread_time() - began
    for link in links:
        link.close()
    return cpu_s


def sink_values_per_cpu_s() -> float:
    """The best of several ways, into a buffer that is faulted in but far larger than any cache."""
    buffer = np.ones(_BUFFER_BYTES, np.uint8).data
    return _BUFFER_BYTES / 8 / min(_cpu_s_to_fill(buffer, *way) for way in _WAYS)
