# An import changed which version is current

Found by a model-run test of the promises.

**How it showed.** In SeaweedFS the latest version of a key was removed by its id. A deleted file was then back in Keyfall, and a live one gone, behind `--verify`.

**Cause.** SeaweedFS calls every null version the latest, and the import moved it above later ones. It also serves a version that it lists below a marker. Nothing compared a plain read.

**Fix.** See [what an import believes](../what-an-import-believes.md).

**Cost.** One HEAD for each key that has several versions or a null one, and with `--verify` for each key of a versioned bucket.

**Test.** `test_both_stores_read_the_same`.
