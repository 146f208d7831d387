//! Nodes whose config lacks what an operator added by hand, as on a new host or a new node.

use std::collections::BTreeMap;

use keyfall_proto::control::KmsUse;
use keyfall_proto::operator::Blocker;

use super::{MAX_LOST, Reporter};

/// Whether most of the others have it, for a node that lacks it and is one of `all`.
fn is_usual(having: usize, all: usize) -> bool {
    having * 2 > all.saturating_sub(1)
}

impl Reporter {
    pub(super) fn unwrapped_root_keys(&self) -> impl Iterator<Item = Blocker> {
        let (members, key_nodes) =
            (&self.state.members, || self.state.view.key_nodes().map(|it| it.0));
        let count = |used| key_nodes().filter(|id| members[id].keys.kms_use == Some(used)).count();
        let most_use_kms =
            is_usual(count(KmsUse::Wraps), count(KmsUse::Wraps) + count(KmsUse::None));
        let unwrapped = key_nodes().filter(|id| members[id].keys.kms_use == Some(KmsUse::None));
        unwrapped.filter_map(move |id| {
            let advice = match members[&id].needs_kms {
                true => {
                    "A KMS used to wrap its root key, which now lies unwrapped on its disk. Give its \
                     config the [kms] table again, and restart it. To do without a KMS, put \
                     `leave = true` in that table."
                }
                false if most_use_kms => {
                    "A KMS wraps most other key nodes' root keys, but this one lies unwrapped on its disk. \
                     Give its config their [kms] table, and restart it."
                }
                false => return None,
            };
            Some(self.on_node(id, "kms-missing", advice))
        })
    }

    pub(super) fn missing_s3_settings(&self) -> Vec<Blocker> {
        let up = self.state.view.storage_members().filter(|(_, node)| node.up);
        let gateways =
            up.filter_map(|(id, _)| Some((id, self.loads.get(&id)?.s3_settings.as_ref()?)));
        let (gateways, mut counts) = (Vec::from_iter(gateways), BTreeMap::<_, usize>::new());
        gateways
            .iter()
            .flat_map(|(_, set)| *set)
            .for_each(|it| *counts.entry(it).or_default() += 1);
        counts.retain(|_, count| is_usual(*count, gateways.len()));
        let lacking = gateways.iter().filter_map(|(id, set)| {
            let names = Vec::from_iter(counts.keys().filter(|it| !set.contains(**it)).map(|it| format!("`{it}`")));
            let advice = format!(
                "Most other storage nodes set {} in [s3], and this one does not, so it may fail the requests \
                 of a load balancer or a client. Copy that into its config, and restart it.",
                names.join(" and ")
            );
            (!names.is_empty()).then(|| self.on_node(*id, "s3-setting-missing", advice))
        });
        lacking.take(MAX_LOST).collect()
    }
}
