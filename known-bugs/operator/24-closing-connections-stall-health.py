#!/usr/bin/env python3
"""8,000 connections with half a request's head close at once, as when a balancer dies. /health must go on answering within 3 s.

With --control each has sent nothing.
"""
import os
import resource
import socket
import time

from opskit import CONTROL, attempt, run


def case(site):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    node = site.node("node", heap=768).start()
    sockets = []
    for _ in range(8000):
        sockets.append(socket.create_connection(("127.0.0.1", node.port)))
        sockets[-1].sendall(b"" if CONTROL else b"POST /v1/tables/t/commits HTTP/1.1\r\nHost: 127.0.0.1\r\nCont")
    time.sleep(2)
    node.call("GET", "/health")
    for each in sockets:
        each.close()
    worst, threads, end = 0, 0, time.time() + 6
    while (start := time.time()) < end:
        attempt(lambda: node.call("GET", "/health", timeout=20))
        worst, threads = max(worst, time.time() - start), max(threads, len(os.listdir(f"/proc/{node.process.pid}/task")))
        time.sleep(0.05)
    return worst < 3, f"/health took up to {worst:.1f} s, with up to {threads} threads"


run(case)
