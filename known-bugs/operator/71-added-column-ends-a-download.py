"""After a column was added, a download whose server dies cannot go on from another. --control adds no column."""

from javarig import big_table, java
from opskit import CONTROL, run

SOURCE = """
public class R { public static void main(String[] a) throws Exception {
  var table = TidemarkClient.builder(List.of(URI.create(a[0]), URI.create(a[1]))).build().table("t");
  var scans = List.of(table.download(Read.latest(), "text/csv"), table.download(Read.latest(), "text/csv")); // One on each server.
  if (a[3].equals("add")) table.addColumn("note", "string");
  Sig.send("KILL", a[2]);
  var got = new ArrayList<String>();
  for (var scan : scans) try { var csv = new ByteArrayOutputStream(); scan.transferTo(csv); got.add("" + (csv.toString().lines().count() - 1)); } catch (TidemarkException e) { got.add(e.code() + ": " + e.getMessage()); }
  System.out.println(got); System.exit(0);
}}"""


def case(site):
    a, b = site.start(site.node("a"), site.node("b"))
    big_table(a)
    got = java(site, "R", SOURCE, a.url, b.url, b.process.pid, "none" if CONTROL else "add")
    return got == "[40000, 40000]", f"Expected [40000, 40000] rows; got {got}"


run(case)
