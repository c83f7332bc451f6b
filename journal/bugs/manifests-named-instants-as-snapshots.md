# Manifests named instants as snapshots

A tester of the new snapshot ids found that the metadata tables named snapshots that did not exist.

**Cause.** Manifests of earlier files still had an instant as their snapshot's id.

**Fix.** They have the id of the snapshot that added their first file, as in 0.3.0. Unpartitioned manifests also have empty partition summaries, and data files empty column sizes, since metadata tables failed on null.

**Cost.** None.

**Test.** `ManifestReadersTest.manifestsNameSnapshotsThatExist`.

**Open.** PyIceberg's `inspect.entries()` still fails on a table with deleted rows, as in 0.3.0.
