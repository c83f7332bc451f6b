"""The slow store's proxy must pass the bytes on, and multiply the time."""

import socket
import threading
import time
import unittest

from historycheck.failover.slowstore import slowed


class SlowStoreTest(unittest.TestCase):
    def test_a_request_takes_ten_times_as_long(self) -> None:
        with socket.create_server(("127.0.0.1", 0)) as store, slowed(store.getsockname()[1], 10) as port:

            def echo() -> None:
                with store.accept()[0] as connection:
                    request = connection.recv(9)
                    time.sleep(0.05)
                    connection.sendall(request)

            threading.Thread(target=echo).start()
            with socket.create_connection(("127.0.0.1", port)) as caller:
                start = time.monotonic()
                caller.sendall(b"put")
                self.assertEqual(caller.recv(9), b"put")
                self.assertGreater(time.monotonic() - start, 0.45)
