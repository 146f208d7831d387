# An incident destroyed a key that an admin had kept

A model-run test of the promises found it.

**How it showed.** While an incident waited for its first step, an admin revoked a key and cancelled its destruction. Once that step ended, the cluster destroyed the key within a second.

**Cause.** The incident's job is a `reprotect --again` by the cluster, and `may_destroy` spared an admin's choice only from responders.

**Fix.** From format 8 the cluster's orders defer to admins as a responder's do. They destroy only what the cluster or a responder revoked, and no admin has decided on since.

**Cost.** The step `tenant-keys` waits for `key destroy` of such a version, and says so.

**Test.** The model of a thief, whose finding is `KeptKeyDestroyed`.

**The script that first showed it** no longer reaches its scene. An independent test's copy makes the stolen backup under the voters' key, and adds `sweep resume --all --without-backup`. It fails on 0.4.0, and holds.
