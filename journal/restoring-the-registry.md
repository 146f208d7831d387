# State that is backed up and restored by default

## The problem

A backup is control's whole state, so every field is in it. But what changed after the backup comes back only from the view that storage nodes store, and that took three lists: what makes a node store the view, what it acknowledges, and what a restore copies.
Each named its fields one by one. A drain was in none, and so was forgotten. Abandoned nodes, pinned hosts, roles, scopes, disks and splits were all about to need a line in each.

## Options

| Option | For | Against |
|---|---|---|
| Split the state into a registry and redoable work, and take the registry whole | The cleanest | Rewrites the restore, whose rules came from some forty bugs. Format 4's log must still replay by the old ones |
| Take the whole view, with exceptions | No feature has anything to do | A new kind of credential would be granted on a storage node's word |
| Destructure every type, so that each new field must be classed | Nothing is missed | Every feature has to join in, if only by one line |
| Entries whole, and the view's own fields classed by the compiler | A new field of a node or tenant needs nothing. A new table, which is where a credential would go, needs a decision | Two rules to know |

The last was taken.

## The rules

- A node stores the view when anything in it has changed but for the passing fields, which `view/registry.rs` names. A field that nobody thought of is stored.
- A restore takes settings, groups, and the entries of nodes and tenants whole, except for what it derives.
- An access key whose entry differs in a later view is withdrawn. So a scope that was narrowed never comes back wider. An admin's entry is treated alike.
- A new field of `ClusterView` does not compile until `later_view.rs` classes it and `delta.rs` sends it.
- State outside the view comes back as the backup has it.

## What went wrong

The first version took a node's marks before it took up its departure, whose steps cleared two of them again. Those two were added within the hour, by other work, and were the first test of the design.
They are now taken afterwards too. `every_lasting_mark_of_a_node_comes_back` failed before that.

The compiler does force a choice, but not a good one. The pins of hosts were first classed as the restored control's own, so a host that a node had left after the backup was admitted again. They are now taken from the newest view.

## Cost

Views are compared by their differences, so the check is as cheap as the lists were. Nodes now also store the view when one changes its address, or the audit is archived. Each tenant's entry grows by about 25 bytes for each of its latest 16 key versions.
