//! The audit's durability. The operator records notes, whose text is then sought in the voters' files.

use std::collections::BTreeSet;

use keyfall_disk::SET_ASIDE;
use keyfall_types::NodeId;
use parking_lot::Mutex;

use crate::cluster::{Cluster, Node};

const PREFIX: &str = "sim-note-";
const DIGITS: usize = 16;

pub type Note = String;

/// Those that the audit has acknowledged.
#[derive(Default)]
pub struct Notes(Mutex<BTreeSet<Note>>);

/// In the chains that the worst power cut would leave.
fn notes_on(node: &Node) -> BTreeSet<Note> {
    notes_in(node, |path| path.ends_with(".chain") && !path.contains(SET_ASIDE))
}

fn notes_in(node: &Node, is_wanted: impl Fn(&str) -> bool) -> BTreeSet<Note> {
    let files = node.drive.lock().whole().synced_image().shared_files();
    let chains = files.iter().filter(|(path, _)| is_wanted(path));
    let notes = chains.flat_map(|(_, bytes)| {
        memchr::memmem::find_iter(bytes, PREFIX)
            .filter_map(|at| bytes.get(at..at + PREFIX.len() + DIGITS))
    });
    notes.map(|note| String::from_utf8_lossy(note).into()).collect()
}

impl Notes {
    pub fn draw() -> Note {
        format!("{PREFIX}{:0DIGITS$x}", rand::random::<u64>())
    }

    pub fn all(&self) -> BTreeSet<Note> {
        self.0.lock().clone()
    }

    /// The acknowledged ones that any of these nodes has.
    pub fn on(&self, cluster: &Cluster, nodes: impl IntoIterator<Item = NodeId>) -> BTreeSet<Note> {
        &nodes.into_iter().flat_map(|id| notes_on(&cluster.node(id))).collect::<BTreeSet<_>>()
            & &self.all()
    }

    /// It is synced on most voters. `lost` have lost a disk since it was sent.
    pub fn acknowledged(&self, cluster: &Cluster, note: Note, lost: &BTreeSet<NodeId>) {
        let nodes = cluster.key_nodes();
        // A damaged copy may have taken it, and have been set aside since.
        let holds = |node: &&std::sync::Arc<Node>| {
            lost.contains(&node.id)
                || notes_in(node, |path| path.starts_with("audit/")).contains(&note)
        };
        let holders = nodes.iter().filter(holds).count();
        // While a voter is replaced, there may be one fewer.
        let voters = 2 * cluster.founding_key_nodes() - nodes.len();
        assert!(2 * holders > voters, "the audit acknowledged {note} with {holders} copies");
        self.0.lock().insert(note);
    }

    /// A voter that is called settled has those of `wanted` that the others could give it.
    pub fn check_settled(&self, cluster: &Cluster, node: &Node, wanted: &BTreeSet<Note>) {
        let offered = self.on(cluster, cluster.control.view().key_voters());
        let lacking = &(wanted & &offered) - &notes_on(node);
        assert!(
            lacking.is_empty(),
            "P6: node {} is settled, and its audit lacks {lacking:?}",
            node.id
        );
    }
}
