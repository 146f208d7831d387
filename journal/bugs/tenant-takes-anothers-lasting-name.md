# A new tenant could take another's lasting name

A model-run test of an [earlier fix](reprotect-follows-namesake.md) found it, and that fix made it reach `key destroy`. It has no script.

**How it showed.** A tenant was created as `acme (deleted ID)`, with the id of the live tenant acme. `key destroy acme --wait` then destroyed the new tenant's revoked key, left acme's, and exited 0.

**Cause.** Commands that wait follow a tenant by that name, and a tenant that really has a name comes first.

**Fix.** Control refuses a new name to which another tenant answers.

**Cost.** None.

**Test.** `no_new_tenant_takes_anothers_lasting_name` fails without the fix and passes with it.
