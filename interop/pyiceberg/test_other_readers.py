import io

import fastparquet
import polars
import requests
from cluster import SERVERS, TableTest


class OtherReadersTest(TableTest):
    """These two have Parquet readers of their own, which skip unknown fields of a page's header in their own ways."""

    def test_polars_and_fastparquet_read_what_the_server_writes(self) -> None:
        self.create([], id="long", town="string")
        rows = [{"id": number, "town": f"town {number % 7}"} for number in range(50_000)]
        self.write(rows)
        reply = requests.get(f"{SERVERS[0]}{self.path}/rows", headers={"Accept": "application/vnd.apache.parquet"})
        self.assertEqual(polars.read_parquet(reply.content).to_dicts(), rows)
        self.assertEqual(fastparquet.ParquetFile(io.BytesIO(reply.content)).to_pandas().to_dict("records"), rows)
        self.assertEqual(self.load().to_polars().collect().to_dicts(), rows)

    def test_polars_filters_by_manifests(self) -> None:
        self.create([], id="long", town="string")
        self.write([{"id": 1, "town": "Ayr"}, {"id": 2, "town": "Ely"}])
        found = self.load(warehouse="manifests").to_polars().filter(polars.col("town") == "Ely")
        self.assertEqual(found.collect().rows(), [(2, "Ely")])

    def test_polars_filters_under_a_plan(self) -> None:
        self.create([], id="long", town="string")
        self.write([{"id": 1, "town": "Ayr"}, {"id": 2, "town": "Ely"}])
        self.write([{"id": 3, "town": None}])
        for condition, ids in [
            (polars.col("town") == "Ely", [2]),
            (polars.col("id") > 1, [2, 3]),
            (polars.col("town").is_null(), [3]),
            (polars.col("town").str.contains("y$"), [2]),
        ]:
            self.assertCountEqual(self.load().to_polars().filter(condition).collect()["id"].to_list(), ids)

    def test_polars_reads_files_that_each_have_a_few_dead_rows(self) -> None:
        self.create(["id"], id="long")
        for first in (0, 10, 20):
            self.write([{"id": first + number} for number in range(3)])
        self.write([{"id": 1}, {"id": 12}, {"id": 20}], "deletes")
        self.assertCountEqual(self.load().to_polars().collect()["id"].to_list(), [0, 2, 10, 11, 21, 22])
