import json
import multiprocessing
import os
import signal
import subprocess
import tempfile
import unittest
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from datetime import UTC, date, datetime
from decimal import Decimal
from pathlib import Path

import urllib3
from proxy import Proxy
from tidemark import Client, TidemarkError, above, between, descending, equals, is_null, one_of, prefix, through, where

COMMAND = Path(__file__).parents[2] / "bin/tidemark"
TOKEN = uuid.uuid4().hex
servers = []
allowed = []


def setUpModule():
    folder = unittest.enterModuleContext(tempfile.TemporaryDirectory())
    allowed.append(unittest.enterModuleContext(tempfile.TemporaryDirectory()))
    environment = os.environ | {"TIDEMARK_TOKEN": TOKEN}

    def cluster(*arguments):
        subprocess.run([COMMAND, "cluster", *arguments, "--dir", folder], env=environment, check=True)

    unittest.addModuleCleanup(cluster, "down")
    heaps = ["--server-heap-mib=768", "--worker-heap-mib=768"]
    cluster("up", "--servers=3", "--workers=1", *heaps, "--slots=2", f"--allow={allowed[0]}")
    servers.extend(n for n in json.loads(Path(folder, "cluster.json").read_text())["nodes"] if n["role"] == "server")


def post(path, content_type="application/json", **content):
    headers = {"Authorization": f"Bearer {TOKEN}", "Content-Type": content_type, "Tidemark-Request": uuid.uuid4().hex}
    retries = urllib3.Retry(10, allowed_methods=None, status_forcelist=[503], backoff_factor=0.1)
    reply = urllib3.request("POST", servers[0]["url"] + path, headers=headers, retries=retries, timeout=60, **content)
    assert reply.status == 200, reply.data
    return reply.json()


def cut(keep):
    return lambda exchange: exchange.answer(exchange.forward(), keep)


def lose_reply(then=lambda: None):
    return lambda exchange: (exchange.forward(), then())


def ids(batches):
    return [number for batch in batches for number in batch["id"].to_pylist()]


class ClientTest(unittest.TestCase):
    def setUp(self):
        self.table = self.connect().table("t" + uuid.uuid4().hex)

    def test_late_rows_updates_and_deletes_go_by_latest_by(self):
        columns = {"id": "string", "at": "long", "status": "string", "depot": "string"}
        table = self.connect().create_table(self.table.name, columns, key=["id"], latest_by="at")
        index = table.create_index("id", ["id"])
        rows = {"id": ["a", "b"], "at": [5, 5], "status": ["new", "new"], "depot": ["LHR", "LHR"]}

        first = table.write(rows, request_id="first")
        table.write({"id": ["a", "a"], "at": [6, 4], "status": ["out", "late"]}, update=True)
        table.delete({"id": ["a", "b"], "at": [5, 6]})
        table.write(rows)

        self.assertEqual(table.write(rows, request_id="first"), first)
        self.assertEqual(table.info()["latest_by"], "at")
        index.wait()
        self.assertEqual(index.lookup(one_of(["a", "b"])).rows, [{"id": "a", "at": 6, "status": "out", "depot": "LHR"}])

    def connect(self, **options):
        return self.enterContext(Client([server["url"] for server in servers], **{"token": TOKEN} | options))

    def through(self, *faults):
        proxy = self.enterContext(Proxy(servers[0]["url"], faults))
        self.addCleanup(lambda: self.assertEqual(proxy.faults, []))
        return self.enterContext(Client(proxy.url, token=TOKEN)).table(self.table.name)

    def create(self, **types):
        post(
            "/v1/tables", json={"name": self.table.name, "columns": [{"name": n, "type": t} for n, t in types.items()]}
        )

    def write(self, rows):
        path = f"/v1/tables/{self.table.name}"
        part = post(f"{path}/parts?kind=rows", "application/x-ndjson", body="\n".join(map(json.dumps, rows)))["part"]
        return post(f"{path}/commits", json={"request_id": uuid.uuid4().hex, "parts": [part]})["instant"]

    def numbers(self, count, width=1):
        self.create(id="long", text="string")
        self.write({"id": n, "text": str(n).ljust(width)} for n in range(count))
        return self.build("id")

    def build(self, *columns, name=None):
        index = self.table.create_index(name or "_".join(columns), columns)
        index.wait()
        return index

    def index_names(self):
        return [index["name"] for index in self.table.info()["indexes"]]

    @contextmanager
    def raises(self, code):
        with self.assertRaises(TidemarkError) as caught:
            yield
        self.assertEqual(caught.exception.code, code, caught.exception)

    def test_every_type_is_found_by_the_value_that_it_comes_back_as(self):
        key = uuid.uuid4()
        cases = [
            ("string", "é😀", "é😀"),
            ("long", 2**63 - 1, 2**63 - 1),
            ("float", 0.1, 0.10000000149011612),
            ("double", "-Infinity", float("-inf")),
            ("boolean", False, False),
            ("decimal(38,9)", "0.000000001", Decimal("1E-9")),
            ("date", "0001-01-01", date.min),
            ("timestamp", "1969-12-31T23:59:59.000001", datetime(1969, 12, 31, 23, 59, 59, 1)),
            ("timestamptz", "2027-01-01T01:00:00+01:00", datetime(2027, 1, 1, tzinfo=UTC)),
            ("uuid", str(key), key),
            ("binary", "AP8=", b"\0\xff"),
        ]
        types, written, row = ({f"c{n}": field for n, field in enumerate(fields)} for fields in zip(*cases))
        self.create(**types)
        self.write([written, {}])
        for name, value in row.items():
            with self.subTest(types[name]):
                index = self.build(name)
                page = index.lookup(equals(value))
                self.assertEqual(page.rows, [row])
                self.assertEqual(index.count(one_of(page.arrow[name])), 1)
                self.assertEqual(index.lookup(is_null()).rows, [dict.fromkeys(row)])

    def test_conditions_and_options(self):
        by_id, pair = self.numbers(20), self.build("text", "id")
        before = self.table.info()["instant"]
        self.write([{"id": 20, "text": "1"}])
        self.assertEqual(pair.lookup(equals(("1", 20)), columns=["id"]).rows, [{"id": 20}])
        self.assertEqual([pair.count(prefix("1")), pair.count(prefix("1"), at=before)], [12, 11])
        self.assertEqual(ids(by_id.batches(between(3, 6), descending=True)), [5, 4, 3])
        self.assertEqual(by_id.lookup(one_of([])).arrow.shape, (0, 2))

    def test_a_query_filters_orders_and_keeps_the_first_of_each_group(self):
        self.numbers(20)
        self.write([{"id": 20, "text": "1"}, {"id": 21}])
        wanted = (where("id", through(1, 2)) | where("id", above(18))) & ~where("text", equals("2"))
        query = self.table.query(wanted, order_by=descending("id"), limit_by="text")
        self.assertEqual([row["id"] for row in query.read().rows], [20, 19])
        self.assertEqual([ids([page.arrow]) for page in query.pages(limit=1)], [[20], [19]])
        self.assertEqual([ids(query.batches()), query.count()], [[20, 19], 2])
        self.assertIn("Searches the index 'id'", " ".join(query.explain()))
        with self.raises("refused"):
            self.table.query(~wanted).count()
        self.assertEqual(self.table.query(~wanted, scan=True).count(), 18)
        self.assertRaises(TypeError, bool, wanted)

    def test_bad_requests_say_what_is_wrong(self):
        index = self.numbers(1)
        with self.raises("invalid"):
            index.lookup(equals("x"))
        with self.raises("not_found"):
            self.table.index("..").drop()
        with self.raises("exists"):
            self.build("id")
        with self.raises("unauthorized"):
            self.connect(token="wrong").table_names()
        self.assertRaises(TypeError, one_of, "12")
        self.assertRaises(ValueError, Client, "127.0.0.1:7420")

    def test_threads_share_a_client(self):
        index = self.numbers(200)
        with ThreadPoolExecutor(8) as pool:
            found = list(pool.map(lambda n: ids(index.batches(equals(n))), range(200)))
        self.assertEqual(found, [[n] for n in range(200)])

    def test_forked_processes_share_a_client_and_an_open_stream(self):
        index = self.numbers(3000, width=1000)
        reader = index.batches(between())
        self.table.info()

        def work(first):
            for number in range(first, first + 10):
                self.table.write({"id": [-number], "text": ["forked"]})
                self.assertEqual(ids(index.batches(equals(number))), [number])
            self.assertEqual(ids(reader), list(range(3000)))

        workers = [multiprocessing.get_context("fork").Process(target=work, args=[n]) for n in (1, 11, 21)]
        for worker in workers:
            worker.start()
        for worker in workers:
            worker.join()

        self.assertEqual([worker.exitcode for worker in workers], [0, 0, 0])
        self.assertCountEqual(ids(index.batches(between(end=0))), range(-30, 0))
        self.assertEqual(ids(reader), list(range(3000)))

    def test_a_refused_repeat_of_a_commit_leaves_its_outcome_unknown(self):
        def relay(exchange):
            exchange.answer(exchange.forward())

        def refuse(exchange):
            exchange.headers.replace_header("Authorization", "Bearer expired")
            relay(exchange)

        index, row = self.numbers(1), {"id": [7], "text": ["once"]}
        with self.raises("unauthorized"):
            self.through(relay, refuse).write(row)
        with self.raises("unavailable"):
            self.through(relay, lose_reply(), refuse).write(row)
        self.assertEqual(index.count(equals(7)), 1)

    def test_pages_stay_at_one_instant(self):
        pages = []
        for page in self.numbers(25).pages(between(), limit=10):
            pages.append(page.arrow)
            self.write([{"id": 99, "text": "late"}])
        self.assertEqual((len(pages), ids(pages)), (3, list(range(25))))

    def test_a_reply_that_is_cut_anywhere_is_finished(self):
        self.numbers(3)
        # Arrow's messages end at multiples of 8.
        for keep in [*range(0, 600, 8), -8, -1]:
            with self.subTest(keep):
                self.assertEqual(ids(self.through(cut(keep)).index("id").batches(between())), [0, 1, 2])

    def test_a_reply_that_is_cut_in_its_headers_is_asked_for_again(self):
        self.numbers(1)
        for number in range(1, 12):
            self.write([{"id": number, "text": "é"}])

        def cut_head(exchange):
            reply = exchange.forward()
            exchange.wfile.write(head.format(reply.status, reply.headers.get("Tidemark-Instant"))[:keep].encode())

        head = "HTTP/1.1 {} OK\r\nTransfer-Encoding: chunked\r\nTidemark-Instant: {}\r\n\r\n"
        proxy = self.enterContext(Proxy(servers[0]["url"], []))
        index = self.enterContext(Client(proxy.url, token=TOKEN)).table(self.table.name).index("id")
        for keep in range(len(head) + 2):
            with self.subTest(keep):
                proxy.faults.append(cut_head)
                self.assertEqual(sorted(ids(index.batches(between()))), list(range(12)))
                proxy.faults.append(cut_head)
                self.assertEqual(index.count(between()), 12)
                proxy.faults.append(cut_head)
                with self.raises("invalid"):
                    index.count(equals("x"))

    def test_bytes_find_the_text_that_they_spell(self):
        self.create(code="string", id="long")
        self.write([{"code": "B17", "id": 1}, {"code": "QjE3", "id": 1234}])
        self.assertEqual(ids(self.build("code").batches(equals(b"B17"))), [1])
        with self.raises("invalid"):
            self.build("id").count(equals(b"\xd7m\xf8"))

    def test_a_nan_stands_for_no_text(self):
        self.create(code="string", kg="double", id="long")
        self.write([{"code": "nan", "kg": "NaN", "id": 1}, {"code": "-inf", "kg": "-Infinity", "id": 2}])
        by_code, by_kg = self.build("code"), self.build("kg")
        for row, value in enumerate([float("nan"), float("-inf")], 1):
            self.assertEqual(ids(by_kg.batches(equals(value))), [row])
            with self.raises("invalid"):
                by_code.count(equals(value))

    def test_a_stream_goes_on_at_its_own_instant(self):
        self.numbers(3000, width=1000)
        reader = self.through(cut(1_500_000), cut(2_500_000)).index("id").batches(between())
        self.write([{"id": 0, "text": "late"}])
        self.assertEqual(ids(reader), list(range(3000)))

    def test_a_reply_that_is_always_cut_never_looks_complete(self):
        self.numbers(3)
        with self.raises("unavailable"):
            self.through(*[cut(-8)] * 3).index("id").lookup(between())
        with self.raises("unavailable"):
            list(self.through(*[cut(-8)] * 3).index("id").batches(between()))

    def test_a_stream_is_not_finished_from_another_index_of_the_name(self):
        self.create(id="long", other="long", text="string")
        self.write({"id": n, "other": -n, "text": "x" * 1000} for n in range(3000))
        index = self.build("id")
        reader = self.through(cut(1_500_000)).index("id").batches(between(), order="index")
        reader.read_next_batch()
        index.drop()
        self.build("other", name="id")
        self.assertRaises(TidemarkError, reader.read_all)

    def test_a_gateways_error_is_tried_again(self):
        self.numbers(3)
        self.assertEqual(self.through(lambda exchange: exchange.send_error(502)).index("id").count(between()), 3)

    def test_a_build_reports_its_progress_and_its_failure(self):
        self.numbers(100_000)
        slow, states = self.table.create_index("slow", ["text"], max_rows_per_second=1), []
        self.assertRaises(TimeoutError, slow.wait, 0, lambda status: states.append(status["state"]))
        self.assertEqual(states, ["building"])
        self.through(lose_reply()).index("slow").abort()
        with self.raises("not_ready"):
            slow.wait()

    def test_a_creation_whose_reply_is_lost_succeeds(self):
        self.numbers(3)
        self.assertEqual(
            self.through(lose_reply()).create_index("text", ["text"], include=["id"]).wait()["include"], ["id"]
        )

    def test_several_indexes_have_one_plan_even_if_the_reply_is_lost(self):
        self.numbers(3)
        made = self.through(lose_reply()).create_indexes(
            [{"name": "text", "columns": ["text"], "include": ["id"]}, {"name": "pair", "columns": ("text", "id")}]
        )
        self.assertEqual(len({index.wait()["plan_instant"] for index in made}), 1)
        with self.raises("exists"):
            self.table.create_indexes([{"name": "new", "columns": ["id"]}, {"name": "pair", "columns": ["id"]}])
        self.assertCountEqual(self.index_names(), ["id", "text", "pair"])

    def test_a_repeat_does_not_bring_back_a_dropped_index(self):
        self.numbers(3)
        with self.raises("unavailable"):
            self.through(lose_reply(then=self.table.index("text").drop)).create_index("text", ["text"])
        self.assertEqual(self.index_names(), ["id"])

    def test_a_repeat_does_not_drop_the_next_index_of_the_name(self):
        self.numbers(3)
        self.through(lose_reply(then=lambda: self.build("id"))).index("id").drop()
        self.assertEqual(self.index_names(), ["id"])

    def test_a_repeat_does_not_put_a_retention_back(self):
        self.numbers(3)
        self.assertEqual(self.through(lose_reply()).set_retention(50)["retain_seconds"], 50)
        with self.assertRaisesRegex(TidemarkError, "a repeat would undo that"):
            self.through(lose_reply(then=lambda: self.table.set_retention(70))).set_retention(60)
        self.assertEqual(self.table.info()["retain_seconds"], 70)
        with self.assertRaisesRegex(TidemarkError, "follows no source"):
            self.table.set_source("db.other")

    def test_a_backup_goes_on_after_a_lost_reply(self):
        self.numbers(3)
        proxy = self.enterContext(Proxy(servers[0]["url"], [lose_reply()]))
        outcome = self.enterContext(Client(proxy.url, token=TOKEN)).backup(allowed[0] + "/backup")
        self.assertIn(self.table.name, [table["name"] for table in outcome["tables"]])
        with self.assertRaisesRegex(TidemarkError, "not inside an allowed place"):
            self.connect().backup(allowed[0] + "-not")

    def test_a_late_copy_does_not_bring_back_a_dropped_index(self):
        self.numbers(3)
        held = []
        self.through(held.append).create_index("text", ["text"]).drop()
        self.assertEqual(held[0].forward().status, 503)
        self.assertEqual(self.index_names(), ["id"])

    def test_a_stream_outlives_a_frozen_server_and_a_killed_one(self):
        self.numbers(40_000, width=1000)
        for fault in (signal.SIGSTOP, signal.SIGKILL):
            client = self.connect(timeout=3)
            reader = client.table(self.table.name).index("id").batches(between())
            victim = servers[client._servers._current]
            os.kill(victim["pid"], fault)
            try:
                self.assertEqual(ids(reader), list(range(40_000)))
                self.assertIsNot(servers[client._servers._current], victim)
            finally:
                if fault == signal.SIGSTOP:
                    os.kill(victim["pid"], signal.SIGCONT)
                else:
                    servers.remove(victim)
