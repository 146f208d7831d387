//! Random orders before and after a backup, and then its restore: nothing is lost, revived or used twice.

use std::collections::{BTreeMap, BTreeSet};

use keyfall_control::state::{Command, FreshKey, KeyOrder, NewTenant, State};
use keyfall_member::Memory;
use keyfall_proto::lease::{CleanReport, Register};
use keyfall_proto::operator::{Administer, Administration, Destruction, NodeChange};
use keyfall_proto::view::{ClusterView, KeyState, Membership, NodeKind};
use keyfall_types::*;
use rand::rngs::SmallRng;
use rand::seq::{IteratorRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use crate::world::*;

const SEEDS: u64 = 300;
/// Beside the three founders, which stay.
const LATER_KEY_NODES: [(u32, NodeKind); 4] = [
    (4, NodeKind::KeyVoter),
    (5, NodeKind::KeyVoter),
    (6, NodeKind::KeyLearner),
    (7, NodeKind::KeyLearner),
];

struct Run {
    world: World,
    random: SmallRng,
    /// What each storage node's disk has stored.
    views: BTreeMap<u32, ClusterView>,
    /// Every key that has had a number.
    keys: BTreeMap<(TenantId, KeyVersion), Fingerprint>,
    /// Those that some control has destroyed.
    destroyed: BTreeSet<(TenantId, KeyVersion)>,
    serials: BTreeMap<u64, (TenantId, Revision)>,
    jobs: BTreeMap<JobId, TenantId>,
}

impl Run {
    fn step(&mut self) {
        let (world, random) = (&mut self.world, &mut self.random);
        let view = world.state.view.clone();
        let tenant = *view.tenants.keys().choose(random).unwrap();
        let name = |random: &mut SmallRng| format!("name-{}", random.random_range(0..3));
        // An order may be refused, as an operator's may.
        match random.random_range(0..20) {
            0..=2 => {
                let oldest = view.tenants[&tenant].live_keys.keys().take(1).copied().collect();
                let changes = [
                    KeyOrder::Rotate,
                    KeyOrder::Revoke(oldest),
                    KeyOrder::Reprotect { again: true },
                ];
                let change = changes.into_iter().choose(random).unwrap();
                let version = view.tenants[&tenant].active.next();
                let fresh = FreshKey { version, fingerprint: Fingerprint(random.random()) };
                _ = world.apply(Command::ChangeKeys {
                    order: order(),
                    change,
                    tenants: vec![(tenant, Some(fresh))],
                });
            }
            3 => {
                let whens = [Destruction::Now, Destruction::At(Timestamp(0)), Destruction::Cancel];
                let when = whens.into_iter().choose(random).unwrap();
                _ = world.apply(Command::Destroy {
                    order: order(),
                    tenant,
                    versions: Vec::new(),
                    when,
                });
            }
            4 | 5 => prove_every_job(world),
            6 => {
                let (id, fingerprint) =
                    (TenantId(random.random_range(10..u64::MAX)), Fingerprint(random.random()));
                let new = NewTenant {
                    id,
                    name: name(random),
                    fingerprint,
                    access_key: format!("K{id}"),
                    salt: [1; 16],
                };
                _ = world.apply(Command::CreateTenants {
                    order: order(),
                    credential_key: None,
                    tenants: vec![new],
                });
            }
            7 if random.random_bool(0.4) => world.delete_tenant(tenant),
            8 => _ = world.add_access_key(tenant, &format!("K{}", random.random::<u64>())),
            9 => {
                if let Some((id, key)) = view.access_keys.iter().choose(random) {
                    _ = world.apply(Command::RevokeAccessKey {
                        order: order(),
                        tenant: key.tenant,
                        access_key: id.clone(),
                    });
                }
            }
            10 => {
                let token_hash =
                    random.random_bool(0.6).then(|| random.random::<u64>().to_string());
                let change = Administration::SetAdmin { name: name(random), token_hash };
                _ = world.apply(Command::Administer(Administer { order: order(), change }));
            }
            kind => self.change_a_node(kind),
        }
        for (id, job) in self.world.state.jobs.iter() {
            let is_new = view.tenants[id].job.is_none();
            assert!(!is_new || !self.jobs.contains_key(&job.id), "job {} began twice", job.id);
        }
        self.observe();
    }

    fn change_a_node(&mut self, kind: u32) {
        let (world, random) = (&mut self.world, &mut self.random);
        let view = world.state.view.clone();
        let node = *self.views.keys().choose(random).unwrap();
        let has_another =
            world.state.view.staying_storage().filter(|(_, node)| node.up).count() > 1;
        match kind {
            11 if has_another => world.kill(node),
            12 => {
                _ = world.start(if random.random_bool(0.3) {
                    11 + self.views.len() as u32
                } else {
                    node
                })
            }
            13 if has_another => {
                let changes = [NodeChange::Evict, NodeChange::Drain, NodeChange::Resume];
                _ = world.change_node(node, changes.into_iter().choose(random).unwrap());
            }
            14 if view.is_evicted(NodeId(node)) => {
                let incarnation = world.start(node).disk.incarnation;
                _ = world.change_node(node, NodeChange::Resume);
                _ = world.apply(Command::DiskErased(NodeId(node), incarnation));
            }
            15 if world.state.view.storage_members().all(|(_, node)| node.up) => {
                world.finish_departures()
            }
            16 => _ = start_key_node(world, LATER_KEY_NODES.into_iter().choose(random).unwrap()),
            17 => {
                let later = view.nodes.iter().filter(|(id, node)| {
                    node.kind != NodeKind::Storage && !KEY_NODES.contains(&id.0)
                });
                if let Some((id, _)) = later.choose(random) {
                    world.report_keys(&KEY_NODES);
                    _ = world.change_node(id.0, NodeChange::Evict);
                }
            }
            18 if world
                .state
                .view
                .storage_members()
                .all(|(_, it)| it.up && it.membership == Membership::Member)
                && !view.is_evicted(NodeId(node)) =>
            {
                world.wipe(node);
                world.refill(node);
            }
            19 if has_another => _ = world.change_node(node, NodeChange::Evict),
            _ => {}
        }
    }

    fn observe(&mut self) {
        let state = &self.world.state;
        for (id, _) in state.view.storage_members().filter(|(_, node)| node.up) {
            self.views.insert(id.0, state.view.clone());
        }
        for (id, tenant) in &state.view.tenants {
            for (version, key) in &tenant.live_keys {
                let first = self.keys.entry((*id, *version)).or_insert(key.fingerprint);
                assert_eq!(*first, key.fingerprint, "version {version} went to a second key");
            }
        }
        for (id, job) in state.jobs.iter() {
            assert_eq!(self.jobs.entry(job.id).or_insert(*id), id, "job {}", job.id);
        }
        for (serial, facts) in state.evidence.destructions() {
            let this = (facts.tenant, facts.revision);
            assert_eq!(*self.serials.entry(*serial).or_insert(this), this, "serial {serial}");
            self.destroyed.extend(facts.versions.iter().map(|version| (facts.tenant, *version)));
        }
    }

    fn restore(&mut self, backup: &State) {
        let (lost, destroyed) = (self.world.state.clone(), self.destroyed.clone());
        // The new key nodes' clocks may be anywhere.
        let now = Timestamp(1 << self.random.random_range(10..42));
        self.world.lose_control_at(backup, now);
        let mut nodes = Vec::from_iter(self.views.keys().copied());
        nodes.shuffle(&mut self.random);
        let mut unheard = nodes.clone();
        // A node that is not believed yet keeps asking.
        for id in nodes.iter().cycle().take(nodes.len().pow(2)) {
            let request = self.world.registration(*id);
            let Some(known) = self.world.state.wants_memory(NodeId(*id), &request) else {
                continue;
            };
            if unheard.contains(id) {
                let mut memory = Memory::of(self.views[id].clone());
                memory.view.take_if(|view| view.revision <= known);
                self.world.answer(*id, self.world.state.news_in(memory));
                unheard.retain(|other| other != id);
            }
            if !self.world.state.view.awaits_disks() {
                assert_covers(&self.world.state, &lost, backup);
            }
        }
        assert!(
            !self.world.state.view.awaits_disks(),
            "{:?}",
            self.world
                .state
                .recovery
                .awaited_disks(&self.world.state.view, &self.world.state.members,)
        );
        for id in nodes.into_iter().filter(|id| !lost.view.is_evicted(NodeId(*id))) {
            let started = self.world.start(id);
            assert_eq!(started.disk.incarnation, lost.view.nodes[&NodeId(id)].incarnation);
            assert!(started.start > lost.view.nodes[&NodeId(id)].start);
        }
        for node in
            LATER_KEY_NODES.into_iter().filter(|it| lost.view.nodes.contains_key(&NodeId(it.0)))
        {
            let was_evicted = lost.view.is_evicted(NodeId(node.0));
            assert_eq!(start_key_node(&mut self.world, node), !was_evicted, "{node:?}");
        }
        self.observe();
        prove_every_job(&mut self.world);
        self.observe();
        for &(id, version) in self.keys.keys() {
            let is_destroyed =
                self.world.state.view.key_state(id, version) == Some(KeyState::Destroyed);
            let is_due = destroyed.contains(&(id, version)) || lost.view.tenants[&id].is_emptied();
            assert_eq!(is_destroyed, is_due, "version {version} of {id}");
        }
    }
}

/// On an empty disk. Returns whether it was let in.
fn start_key_node(world: &mut World, (id, kind): (u32, NodeKind)) -> bool {
    world.apply(Command::Register(NodeId(id), Register { kind, ..world.registration(id) })).is_ok()
}

fn prove_every_job(world: &mut World) {
    world.report_keys(&KEY_NODES);
    for node in world.live_storage() {
        let view = &world.state.view;
        let report = |tenant: &TenantId| CleanReport {
            tenant: *tenant,
            versions: view.tenants[tenant].revoked_versions().collect(),
            fenced: view.revision,
            totals: Default::default(),
        };
        let reports = world.state.jobs.keys().map(report).collect();
        world.renew(node, reports, None);
    }
    world.pass_surveys();
    let serials = world.state.evidence.uncertified().iter().copied().collect();
    world.apply(Command::Certify { serials, heads: Vec::new() }).unwrap();
}

fn assert_covers(restored: &State, lost: &State, backup: &State) {
    let (now, then) = (&restored.view, &lost.view);
    assert!(now.revision > then.revision);
    assert!(now.tenants.keys().eq(then.tenants.keys()));
    for (id, was) in &then.tenants {
        let is = &now.tenants[id];
        assert_eq!(
            (is.active, is.deletion, &is.exposure),
            (was.active, was.deletion, &was.exposure)
        );
        assert!(was.live_keys.iter().all(|(version, key)| is.live_keys.get(version) == Some(key)));
        assert!(is.live_keys.keys().all(|it| is.is_fenced(*it) == was.is_fenced(*it)));
        assert!(was.is_emptied() || restored.tenant_named(&was.name) == Ok(*id));
    }
    let is_valid = |id: &&String| {
        then.access_keys.contains_key(*id) || then.restoration.lost_access_keys.contains_key(*id)
    };
    assert!(now.access_keys.keys().eq(backup.view.access_keys.keys().filter(is_valid)));
    for (name, hash) in &then.admins {
        let is_kept = backup.view.admins.get(name) == Some(hash);
        let is_unknown = hash.is_some() && !backup.view.admins.contains_key(name);
        let entry = now.admins.get(name).cloned();
        assert_eq!(entry.clone().flatten(), hash.clone().filter(|_| is_kept), "{name}");
        assert!(is_unknown || entry.is_some(), "a key node's file could bring {name} back");
    }
    assert!(now.nodes.keys().eq(then.nodes.keys()));
    for (id, was) in &then.nodes {
        assert_eq!((&now.nodes[id].name, now.nodes[id].kind), (&was.name, was.kind));
        assert_eq!(now.is_denied_keys(*id), then.is_denied_keys(*id), "node {id}");
        assert_eq!(now.nodes[id].membership == Membership::Evicted, then.is_evicted(*id));
    }
    assert!(now.groups.keys().eq(then.groups.keys()));
    for (id, was) in &then.groups {
        let is = &now.groups[id];
        assert!(is.members == was.members && is.epoch > was.epoch, "group {id}");
    }
}

/// What has taken effect since the backup. An order that is always refused would test nothing.
fn changes_since(backup: &State, lost: &State) -> [(&'static str, bool); 14] {
    let (old, new) = (&backup.view, &lost.view);
    let any_key = |state| {
        let mut versions =
            old.tenants.iter().flat_map(|(id, it)| it.live_keys.keys().map(|v| (*id, *v)));
        versions.any(|(id, v)| {
            old.key_state(id, v) != Some(state) && new.key_state(id, v) == Some(state)
        })
    };
    let any_node = |is_storage: bool, has_changed: &dyn Fn(NodeId) -> bool| {
        let mut nodes =
            new.nodes.iter().filter(|(_, it)| (it.kind == NodeKind::Storage) == is_storage);
        nodes.any(|(id, _)| has_changed(*id))
    };
    let has_joined = |id| !old.nodes.contains_key(&id);
    let has_left = |id| {
        new.is_evicted(id)
            && old.nodes.get(&id).is_some_and(|it| it.membership != Membership::Evicted)
    };
    let has_new_disk =
        |id| old.nodes.get(&id).is_some_and(|it| it.incarnation != new.nodes[&id].incarnation);
    [
        ("a key retired", any_key(KeyState::Retired)),
        ("a key revoked", any_key(KeyState::Revoked)),
        ("a key destroyed", any_key(KeyState::Destroyed)),
        ("a tenant made", new.tenants.len() > old.tenants.len()),
        (
            "a tenant deleted",
            old.tenants.iter().any(|(id, it)| !it.is_emptied() && new.tenants[id].is_emptied()),
        ),
        ("an access key added", new.access_keys.keys().any(|id| !old.access_keys.contains_key(id))),
        (
            "an access key revoked",
            old.access_keys.keys().any(|id| !new.access_keys.contains_key(id)),
        ),
        (
            "a token added",
            new.admins.iter().any(|(name, it)| it.is_some() && !old.admins.contains_key(name)),
        ),
        (
            "a token withdrawn",
            old.admins.iter().any(|(name, it)| it.is_some() && new.admins.get(name) != Some(it)),
        ),
        ("a storage node added", any_node(true, &has_joined)),
        ("a storage node evicted", any_node(true, &has_left)),
        ("a disk replaced", any_node(true, &has_new_disk)),
        ("a key node added", any_node(false, &has_joined)),
        ("a key node evicted", any_node(false, &has_left)),
    ]
}

#[test]
fn rule_14_a_restore_after_random_orders_loses_revives_and_reuses_nothing() {
    let mut restores_after = BTreeMap::<_, u32>::new();
    for seed in 0..SEEDS {
        println!("seed {seed}");
        let (views, keys, destroyed, serials, jobs) = Default::default();
        let (world, random) = (World::new(4), SmallRng::seed_from_u64(seed));
        let mut run = Run { world, random, views, keys, destroyed, serials, jobs };
        run.observe();
        let mut backups = Vec::new();
        // The second restore may go back to before the first.
        for _ in 0..2 {
            (0..run.random.random_range(0..20)).for_each(|_| run.step());
            backups.push(run.world.state.clone());
            (0..run.random.random_range(0..50)).for_each(|_| run.step());
            let backup = backups.iter().choose(&mut run.random).unwrap();
            for (change, has_happened) in changes_since(backup, &run.world.state) {
                *restores_after.entry(change).or_default() += u32::from(has_happened);
            }
            run.restore(backup);
        }
    }
    println!("{restores_after:?}");
    assert!(restores_after.values().all(|count| *count >= 10), "{restores_after:?}");
}
