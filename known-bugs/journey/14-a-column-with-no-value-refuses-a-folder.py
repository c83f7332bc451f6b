"""A folder is refused if one day's file has a column with no value in it, or no rows.

pandas stores such a column as `double`, and DuckDB as `int`. No table takes the folder, whatever its types, though no value is unfit.
The README offers to index your folder in place, with the columns of all its files.
--control gives each column a value.
"""

import io

import duckdb
import pandas
from kit import folder, refused, said
from rig import CONTROL, run


def case(site):
    node = site.node()
    second_day = {
        "pandas": lambda path: pandas.read_csv(io.StringIO("id,note\nPW-2," + ("late" if CONTROL else ""))).to_parquet(path),
        "duckdb": lambda path: duckdb.sql(f"COPY (SELECT 'PW-2' id, {repr('late') if CONTROL else 'NULL'} note) TO '{path}'"),
        "no_rows": lambda path: pandas.DataFrame({"id": ["PW-2"] * CONTROL, "note": ["late"] * CONTROL}).to_parquet(path),
    }
    got = {}
    for name, write in second_day.items():
        lake = folder(site, name)
        pandas.read_csv(io.StringIO("id,note\nPW-1,fragile")).to_parquet(lake / "1.parquet")
        write(lake / "2.parquet")
        if refused(outcome := said(node, "import", name, lake)):
            got[name] = outcome.split(".parquet: ")[-1]
    return not got, f"expected three imports, got the refusals {got}"


run(case)
