# A sound storage node is called sick when the audit cannot be written

Script: `repro/cases/known-healthy_node_evicted_for_audit.py`. Found by a model-run test of the known issues.

**How it shows.** The node's only trouble was "no key node can answer", and in three runs of five the cluster began to evict it.

**Cause.** A sweep's failing key calls count as the node's own sickness (`member/src/standing.rs`).

**Open.** `test_a_storage_node_is_not_sick_because_the_audit_cannot_be_written` in `tests/clients/known_issues` is expected to fail.
