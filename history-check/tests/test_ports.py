"""Several checks run side by side on one machine."""

import socket
import unittest
from unittest import mock

from historycheck.faults.cluster import free_ports


class PortsTest(unittest.TestCase):
    def test_a_port_stays_taken_while_its_node_is_down(self) -> None:
        port = next(free_ports())
        socket.create_server(("127.0.0.1", port)).close()

        with mock.patch("random.randrange", return_value=port):
            self.assertGreater(next(free_ports()), port)
