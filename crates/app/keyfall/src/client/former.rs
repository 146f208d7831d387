//! Which key nodes must not be sent a token. An admin config may still name one that has left, and
//! that node's certificate stays valid.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use keyfall_admin::FORMER_KEY_NODES_PATH;
use keyfall_types::NodeId;
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout_at};

use super::Https;

/// Once most have answered, the rest get this long from the start.
const WAIT_FOR_ALL: Duration = Duration::from_millis(200);
const WAIT_FOR_MOST: Duration = Duration::from_secs(2);
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(10);

/// By key node, those that it says have left.
type Answers = BTreeMap<NodeId, BTreeSet<NodeId>>;

#[derive(Clone, Default)]
pub struct Heard {
    pub former: BTreeSet<NodeId>,
    /// Of three or more endpoints one answered at most, so nobody could have said that it has left.
    pub is_lone: bool,
}

#[derive(Default)]
pub struct FormerKeyNodes(Mutex<Option<(Heard, Instant)>>);

impl FormerKeyNodes {
    pub async fn get(&self, https: &Https, addresses: &[String]) -> Heard {
        let mut known = self.0.lock().await;
        match &*known {
            // One node has no other to speak of it, and the operator has chosen it.
            known if addresses.len() < 2 => {
                let former = known.iter().flat_map(|(heard, _)| &heard.former).copied().collect();
                Heard { former, is_lone: false }
            }
            Some((heard, at)) if at.elapsed() < ASK_AGAIN_AFTER && !heard.is_lone => heard.clone(),
            earlier => {
                let answers = ask(https, addresses).await;
                let is_lone = answers.len() < 2 && addresses.len() > 2;
                let mut former = judge(&answers);
                former.extend(
                    earlier.iter().filter(|_| is_lone).flat_map(|(heard, _)| &heard.former),
                );
                known.insert((Heard { former, is_lone }, Instant::now())).0.clone()
            }
        }
    }
}

async fn ask(https: &Https, addresses: &[String]) -> Answers {
    let asks = addresses.iter().map(async |address| {
        let mut connection = https.connect(address).await.ok()?;
        Some((connection.node?, connection.ask(FORMER_KEY_NODES_PATH).await.unwrap_or_default()))
    });
    let (mut asks, mut answers) = (FuturesUnordered::from_iter(asks), Answers::new());
    let began = Instant::now();
    loop {
        let wait = if answers.len() > asks.len() { WAIT_FOR_ALL } else { WAIT_FOR_MOST };
        let Ok(Some(answer)) = timeout_at(began + wait, asks.next()).await else { return answers };
        answers.extend(answer);
    }
}

/// A former node may say that the others have left. So a node's word does not count against one of
/// which fewer say so.
fn judge(answers: &Answers) -> BTreeSet<NodeId> {
    let count = |node: &NodeId| answers.values().filter(|former| former.contains(node)).count();
    let believed = answers.iter().flat_map(|(speaker, former)| {
        former.iter().filter(move |node| count(speaker) <= count(node))
    });
    believed.copied().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_former_node_can_neither_clear_itself_nor_outvote_the_members() {
        let former = |answers: &[&[u32]]| {
            let sets = answers.iter().map(|ids| ids.iter().copied().map(NodeId).collect());
            Vec::from_iter(judge(&(1..).map(NodeId).zip(sets).collect()).iter().map(|it| it.0))
        };
        assert_eq!(former(&[&[], &[1], &[]]), [1], "one member is enough");
        assert_eq!(former(&[&[2, 3], &[1], &[1]]), [1]);
        assert_eq!(former(&[&[2], &[1]]), [1, 2], "in doubt neither gets the token");
    }
}
