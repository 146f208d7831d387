//! Control goes back to an earlier state, and the disks tell it what they remember.

use keyfall_control::state::{Backup, BackupPiece, Command, KeyCommand, MemoryPiece, State};
use keyfall_disk::Format;
use keyfall_member::{KeyTraces, Memory};
use keyfall_proto::keys::KnownKeys;
use keyfall_proto::operator::{Administer, Administration, NodeChange};
use keyfall_proto::view::NodeKind;
use keyfall_types::{FormatVersion, KeyVersion, NodeId, Start, TenantId, Timestamp};

use crate::nodes::founder;
use crate::run::Run;

/// More than Raft leaves to a voter that is absent.
const GAP_IN_TERMS: u64 = 1 << 21;

impl Run {
    pub fn disaster_or_recovery(&mut self) {
        if self.state.view.awaits_disks() {
            return self.recover();
        }
        match (self.below(12), self.any(self.earlier_states.clone())) {
            (0, Some(backup)) => self.restore(backup),
            (1, Some(earlier)) if earlier.format() >= FormatVersion::V5 => {
                self.go_back_to(earlier);
                self.term += GAP_IN_TERMS;
                self.apply(Command::Nothing);
                if self.one_in(2) {
                    self.show_lost_revision();
                }
            }
            (2 | 3, _) => self.show_lost_revision(),
            (4, _) => {
                let id = self.node();
                if self.state.view.is_storage(id) {
                    self.tell_memory(id, 0);
                }
            }
            (5, _) => self.tell_known_keys(),
            _ => self.earlier_states.push(self.state.clone()),
        }
    }

    fn go_back_to(&mut self, state: State) {
        let lost = std::mem::replace(&mut self.state, state);
        let before = std::mem::take(&mut self.earlier_states).pop().map(|it| it.view);
        self.lost_views.drain(..self.lost_views.len().saturating_sub(1));
        self.lost_views.extend(before.into_iter().chain([lost.view.clone(), lost.view]));
    }

    fn restore(&mut self, mut backup: State) {
        if let Some(committed) = self.earlier_states.first().cloned().filter(|_| self.one_in(3)) {
            backup.recovery.distrust_changes_since(&backup.view, &committed.view);
            backup.recovery.distrust_credential_key_since(&backup.view, &committed.view);
        }
        backup.backups.reopen_backups();
        let backup = if self.one_in(2) { backup.in_newest_format() } else { backup };
        let voters = Vec::from_iter(backup.view.key_voters());
        let mut first = Backup(backup).encode();
        let last = first.split_off(100);
        self.go_back_to(State::default());
        self.apply(Command::Restore(BackupPiece { is_first: true, is_last: false, bytes: first }));
        self.apply(Command::Restore(BackupPiece { is_first: false, is_last: true, bytes: last }));
        self.spare_disks.retain(|(id, _)| !voters.contains(id));
        for id in voters {
            self.disks.remove(&id);
            self.start(id);
        }
        self.tell_known_keys();
        if self.one_in(2) {
            self.recover();
        }
    }

    fn show_lost_revision(&mut self) {
        if let Some(view) = self.any(self.lost_views.clone()) {
            self.apply(Command::ShowRevision(view.revision));
        }
    }

    fn recover(&mut self) {
        for &node in self.state.view.nodes.clone().keys() {
            if self.one_in(10) {
                let order = self.order();
                self.apply(Command::ChangeNode { order, node, change: NodeChange::Resume });
            } else if !self.one_in(20) {
                self.start(node);
            }
        }
        let (order, change) = (self.order(), Administration::ConfirmAccessKeys(()));
        self.apply(Command::Administer(Administer { order, change }));
    }

    fn memory(&mut self) -> Memory {
        let Some(view) = self.any(self.lost_views.clone()) else { return Memory::default() };
        let mut memory = Memory::of(view.clone());
        if let Some((id, tenant)) = self.any(&view.tenants) {
            let key = tenant.live_keys.get(&tenant.active).map(|key| key.fingerprint);
            let traces = KeyTraces {
                used: [(tenant.active, key.filter(|_| self.one_in(2)))].into(),
                fenced_below: self.pick([KeyVersion::FIRST, tenant.active]),
                ..KeyTraces::default()
            };
            memory.traces.insert(*id, traces);
        }
        if self.one_in(8) {
            // A tenant that was made and deleted while control was lost.
            let (name, active) = ("tenant-0".into(), KeyVersion(2));
            memory.keys.insert(TenantId(7), KnownKeys { name, active, live: Default::default() });
        }
        if view.format < FormatVersion::V4 || self.one_in(6) {
            memory.view = None;
            memory.keys.retain(|_, _| self.one_in(2));
        }
        memory
    }

    pub fn tell_memory(&mut self, id: NodeId, nonce: u64) {
        // Before format 7 a recall keeps such a voter's standing, which breaks an invariant.
        let view = &self.state.view;
        let evicted = view
            .nodes
            .iter()
            .filter(|(id, it)| it.up && it.kind == NodeKind::KeyVoter && view.is_evicted(**id));
        let leases = Vec::from_iter(evicted.map(|(id, _)| (*id, self.state.members[id].renewals)));
        if view.format < FormatVersion::V7 && !leases.is_empty() {
            self.apply(Command::Expire(leases));
        }
        let disk = self.disks.get(&id).copied();
        let reading = Timestamp(self.now.0 - self.below(100_000));
        self.apply(Command::ResumeClock((disk.map_or(Start(0), |it| it.era), reading)));
        let memory = self.memory();
        let bytes = self.state.news_in(memory).encode();
        let piece = BackupPiece { is_first: true, is_last: true, bytes };
        self.apply(Command::Recall(MemoryPiece { node: founder(id), nonce, disk, piece }));
    }

    /// How nodes told a restored control of their keys before format 4.
    fn tell_known_keys(&mut self) {
        let (id, keys) = (self.node(), self.memory().keys);
        let start = self.state.view.nodes[&id].start;
        let part = KeyCommand::SomeKnownKeys((id, start, keys.clone()));
        let command = self.pick([KeyCommand::KnownKeys(id, start, keys), part]);
        self.apply(Command::Keys(command));
    }
}
