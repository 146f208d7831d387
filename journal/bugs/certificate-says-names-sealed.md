# A certificate said that names are sealed while old segments showed them

External script: `known-certificate_says_names_sealed`. Found by a model-run test of the stated limits.

**How it showed.** Just after an upgrade from 0.1.0, a job destroyed one of two key versions. Its certificate said that storage nodes seal names, while the other version's segments still showed them.

**Cause.** The wording followed the cluster's format alone. The proof does not look at names.

**Fix.** From format 4 a certificate says that a file from before format 3 shows names until it is rewritten. Control does not know whether it has such files, so every cluster says so. Earlier certificates keep their words.

**Test.** `a_certificate_does_not_say_that_every_file_has_its_names_sealed` failed before the fix and passes with it. The script waits for format 3, so it was run with that changed to 3 or later. The script held.
