# Two wrong clocks of three made the right node unready

Script: `t4nodes-wrong_clocks_unready_the_right_node.py`. Found by a model-run test of storage nodes.

**How it showed.** The only gateway that served answered 503 on `/readyz`, and `status` told the operator to set every right clock.

**Cause.** [Clocks are judged](wrong-clock-node-says-ready.md) by the time of most storage nodes alone.

**Fix.** Control gives no common time while most key voters agree with a storage node that differs, or before it has heard their clocks.

**Not taken.** A majority of all nodes: wrong key nodes and one wrong storage node would then make the two right ones unready.

**Cost.** In such a dispute the wrong nodes are not named, and say that they are ready.

**Test.** `no_storage_node_is_outvoted_while_the_key_nodes_may_share_its_time`. The script held. The test fails with the fix switched off, and passes with it.
