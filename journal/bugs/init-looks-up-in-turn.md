# `keyfall init` looked up each host's name in turn

**How it showed.** With 1,000 names that did not resolve, it took three minutes.

**Cause.** A node whose name has only IPv6 addresses must listen on IPv6, so writing each config waited for a lookup.

**Fix.** The names are looked up first, 64 at a time.

**Not taken.** Leaving the lookup to `keyfall join`. A node's folder may be copied to its host instead, and would then listen on the wrong family.

**Test.** `a_new_clusters_names_are_looked_up_side_by_side_and_each_node_gets_its_own_answer` has a resolver that answers only once all have asked. It fails with one lookup at a time.
