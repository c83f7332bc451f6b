# Old imports and appended files escaped the guards

Outside tests of upgrades found that files which 0.1.0 imported lost NaN rows and far INT96 times in PyIceberg, and had their columns swapped by Iceberg's generic reader. A test of clients found the same hidden NaN in a file that PyIceberg appended.

**Cause.** The guards go by what a file's inspection stored. Old files were looked at again only for the types of their timestamps. The search for NaN passed over files inside the store.

**Fix.** `MisreadFiles` gives each old file the whole inspection, and plans, manifests and purges use the result. A file that today's import would refuse counts as misread, so a purge rewrites it. The search for NaN covers every inspected file.

**Cost.** Each server inspects each old file once while its cache keeps the result. An append reads the float chunks whose bounds are equal.

**Tests.** `MisreadFilesTest` and `HiddenNaNTest`.
