//! Key nodes that have lost their `[kms]` table, as on a new host.

use keyfall_proto::control::KmsUse;
use keyfall_proto::operator::Blocker;

use super::Reporter;

impl Reporter {
    pub(super) fn unwrapped_root_keys(&self) -> impl Iterator<Item = Blocker> {
        let advice = "A KMS used to wrap its root key, which now lies unwrapped on its disk. Give its \
                      config the [kms] table again, and restart it. To do without a KMS, put \
                      `leave = true` in that table.";
        let unwrapped = self.state.view.key_nodes().filter(|(id, _)| {
            let record = &self.state.members[id];
            record.needs_kms && record.keys.kms_use == Some(KmsUse::None)
        });
        unwrapped.map(move |(id, _)| self.on_node(id, "kms-missing", advice))
    }
}
