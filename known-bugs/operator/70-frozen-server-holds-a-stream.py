"""A server that freezes in the middle of a scan holds the Java client for 10 s. --control kills it instead."""

from javarig import big_table, java
from opskit import CONTROL, run

SOURCE = """
public class F { public static void main(String[] a) throws Exception {
  var table = TidemarkClient.builder(List.of(URI.create(a[0]), URI.create(a[1]))).build().table("t");
  for (int i = 0; i < 2; i++) table.scan().stream().count();
  var scans = List.of(table.scan(), table.scan()); // One on each server.
  Sig.send(a[3], a[2]);
  long rows = 0, longest = 0, last = System.nanoTime();
  for (var scan : scans) for (var row : scan) { rows++; long now = System.nanoTime(); longest = Math.max(longest, now - last); last = now; }
  System.out.println(rows + " " + longest / 1000000); System.exit(0);
}}"""


def case(site):
    a, b = site.start(site.node("a"), site.node("b"))
    big_table(a)
    # b does not sequence the table, so no takeover is needed.
    rows, pause = map(int, java(site, "F", SOURCE, a.url, b.url, b.process.pid, "KILL" if CONTROL else "STOP").split())
    return rows == 80000 and pause < 5000, f"Expected a pause of about a second; got {pause} ms between two rows ({rows} rows)"


run(case)
