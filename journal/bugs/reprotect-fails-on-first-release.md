# `reprotect` failed against a key node of 0.1.0

Found by a model-run test of the operator's tools.

**How it showed.** In mid-upgrade it exited 1 with "unknown field `attach`", and revoked nothing.

**Cause.** The command always sent that field.

**Fix.** It is left out unless it is true.

**Cost.** None.

**Test.** `an_order_to_reprotect_has_only_the_fields_of_the_first_release`. It fails without the fix and passes with it, and the case that showed the bug holds on real processes.
