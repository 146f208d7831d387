# An import dropped a bucket's grant to another account with no line

Found by a model-run test that looked for earlier bugs' mistakes elsewhere. It has no script in `repro/`.

**How it showed.** A model of a source had a bucket that another account could read. The import exited 0 with no problem.

**Cause.** It looked only for grants to groups.

**Fix.** An e-mail address counts too, and so does any id but the owner's. `--without acl` accepts them.

**Cost.** None.

**Test.** `an_acl_counts_if_it_names_anyone_but_the_owner`. The case that showed the bug holds on real processes.
