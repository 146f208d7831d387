//! Which key node has a root key. A backup must not be sealed under one.

use std::time::Duration;

use futures::future::join_all;
use keyfall_member::Member;
use keyfall_net::Net;
use keyfall_proto::keys::HasRootKey;
use keyfall_types::Fingerprint;

use crate::bodies::RootKeyUse;

const PATIENCE: Duration = Duration::from_secs(1);

/// Asks each key node that is up.
pub async fn root_key_use(net: &Net, member: &Member, key: Fingerprint) -> RootKeyUse {
    let view = member.view();
    let ask = async |id, up: bool| match up {
        true => net.call(id, HasRootKey(key), PATIENCE).await.ok()?.ok(),
        false => None,
    };
    let nodes = Vec::from_iter(view.key_nodes());
    let calls = Vec::from_iter(nodes.iter().map(|(id, node)| ask(*id, node.up)));
    let answers = join_all(calls).await;
    let user = answers.iter().position(|answer| *answer == Some(true));
    RootKeyUse {
        node: user.map(|index| nodes[index].1.name.clone()),
        all_answered: answers.iter().all(Option::is_some),
    }
}
