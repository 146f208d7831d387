# `reprotect --all` exited 0 and kept the credential key

Script: `repro/cases/keys-all_keeps_credential_key.py`. Found by a model-run test of keys and orders.

**How it showed.** One tenant had an open job, and the question was answered with `attach`. The credential key was not replaced.

**Cause.** The command then named the other tenants, and control replaces that key only for an order about all.

**Fix.** It sends the order for all, expects the refusal for the open jobs, and checks that every other tenant has a new version.

**Cost.** None that was seen.

**Test.** `an_answer_of_attach_for_some_of_all_tenants_still_replaces_the_credential_key`. It fails without the fix and passes with it, and the script holds.
