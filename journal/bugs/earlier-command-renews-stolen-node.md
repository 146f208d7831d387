# The command of 0.4.0 renewed a stolen node

A model-run test of the operator's tools found it.

**How it showed.** With the last release's command, `incident open` for a storage node took effect but exited 1. The cluster's folder never learned of the theft, so `pki renew` gave the node a certificate under the new CA, and exited 0.

**Cause.** That command takes a fixed set of steps, and format 8 adds `data-keys`. Its `pki renew` took an answer that it could not read for no answer.

**Fix.** That command sends no `User-Agent`, and this one does. A client without one is told of `data-keys` in the first step's advice. This release's `pki renew` stops at an answer that it cannot read.

**Not chosen.** To refuse the old command. It ignores a refusal just there, and works on the folder alone.

**Cost.** Another API client that sends no `User-Agent` gets the same shorter list.

**Test.** `test_a_client_of_the_last_release_can_read_a_storage_nodes_incident`.
