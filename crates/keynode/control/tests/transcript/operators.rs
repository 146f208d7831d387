//! What operators order.

use std::sync::Arc;
use std::time::Duration;

use keyfall_control::state::{
    Command, DeletionStep, FreshKey, KeyCommand, KeyOrder, NewSuccessor, NewTenant, Rotation,
};
use keyfall_proto::audit::ChainHead;
use keyfall_proto::grant::{Grant, Role};
use keyfall_proto::operator::*;
use keyfall_proto::quota::{Quota, Usage};
use keyfall_proto::settings::SettingsChange;
use keyfall_proto::view::{Code, Rights, Stolen};
use keyfall_proto::write_off::FruitlessSearch;
use keyfall_types::{ChunkId, Fingerprint, KeyVersion, NodeId, TenantId, Timestamp};

use crate::run::Run;

const HOUR: Duration = Duration::from_hours(1);

impl Run {
    pub fn operator_orders(&mut self) {
        let (order, tenant) = (self.order(), self.tenant());
        let tenants = if self.one_in(4) {
            self.state.view.tenants.keys().copied().collect()
        } else {
            vec![tenant]
        };
        let command = match self.below(40) {
            0 | 1 => return self.create_tenants(),
            2 | 3 => self.any(self.earlier_orders.clone()).unwrap_or(Command::Nothing),
            4 => {
                let rights = Rights { write: self.one_in(2), ..Rights::default() };
                let access_key = format!("KEY{}", self.below(30));
                Command::AddAccessKey { order, tenant, access_key, rights, salt: [1; 16] }
            }
            5 => {
                let keys = self.state.view.access_keys.clone();
                let key = self.any(keys.into_iter().map(|(id, key)| (id, key.tenant)));
                let (access_key, tenant) = key.unwrap_or(("KEY1".into(), tenant));
                Command::RevokeAccessKey { order, tenant, access_key }
            }
            6 => self.rotate_access_keys(order, tenants),
            7..14 => self.change_keys(order, &tenants),
            14 => Command::RefuseReprotection((order, tenants)),
            15 => Command::ScheduleRotation { order, tenants, every_s: Some(self.below(9)) },
            16 => {
                let limit = Steer::Limit(Some(self.below(9)));
                let steers = [Steer::Pause, Steer::Resume, limit, Steer::WithoutBackup(())];
                Command::Steer { order, tenants, steer: self.pick(steers) }
            }
            17 | 18 => {
                let wait = Wait { from: self.now, until: self.now.plus(HOUR / 100) };
                let (on_proof, after) = (Destruction::At(Timestamp(0)), Destruction::After(wait));
                let when = self.pick([Destruction::Now, Destruction::Cancel, on_proof, after]);
                let versions = Vec::from_iter(self.one_in(4).then(|| self.version_of(tenant)));
                Command::Destroy { order, tenant, versions, when }
            }
            19..24 => {
                use NodeChange::*;
                let change = self.pick([Drain, Evict, EvictSharingNames, Resume, Resume, Resume]);
                let id = self.node();
                let id = if id.is_further_disk() || self.one_in(2) { id } else { self.down_node() };
                let name = self.state.view.nodes[&id].node_name().to_owned();
                let node = self.maybe(id).unwrap_or(self.state.view.addressee(&name).unwrap());
                Command::ChangeNode { order, node, change }
            }
            24 => {
                use TenantChange::*;
                let time = self.maybe(HOUR * 9000);
                let change = self.pick([RekeyAfter(time), Suspend, Resume, MaxRetention(time)]);
                Command::ChangeTenants((order, tenants, change))
            }
            25 => Command::DeleteTenant(DeletionStep::Begin(order, tenant)),
            26..29 => self.record_backup(order),
            29 if self.one_in(2) => Command::refusal(&order, "there is no such thing"),
            29 => {
                let archive = ArchiveAudit { order, place: "vault".into(), heads: self.heads() };
                Command::Keys(KeyCommand::ArchiveAudit(archive))
            }
            _ => Command::Administer(Administer { order, change: self.administration(tenant) }),
        };
        self.earlier_orders.push(command.clone());
        self.apply(command);
    }

    pub fn order(&mut self) -> Order {
        let actor = self.pick(["olga", "olga", "olga", "olga", "ann", "bob"]);
        let incident = Incident { leaked_at: self.maybe(Timestamp(5)), ..Incident::default() };
        Order {
            actor: actor.into(),
            id: if self.one_in(30) { self.below(3) } else { self.below(u64::MAX) },
            key: self.one_in(4).then(|| self.below(60)),
            token_hash: self.state.view.admins.get(actor).cloned().flatten(),
            taken_at: Some(self.state.view.revision),
            part: 0,
            incident: self.one_in(4).then(|| Arc::new(incident)),
            suspects_key_node: self.one_in(10),
            time_allowed: self.one_in(6).then_some(HOUR / 1000),
        }
    }

    pub fn fingerprint(&mut self) -> Fingerprint {
        Fingerprint([1 + self.below(200) as u8; 16])
    }

    pub fn version_of(&mut self, id: TenantId) -> KeyVersion {
        let active = self.state.view.tenants.get(&id).map_or(1, |it| it.active.0);
        KeyVersion(1 + self.below(active.into()) as u32)
    }

    pub fn heads(&mut self) -> Vec<ChainHead> {
        vec![ChainHead { chain: "chain".into(), entries: self.below(99), hash: "hash".into() }]
    }

    pub fn create_tenants(&mut self) {
        let (order, credential_key) = (self.order(), Some(self.fingerprint()));
        let tenants = (0..1 + self.below(2)).map(|_| NewTenant {
            id: TenantId(if self.one_in(3) { 100 + self.below(9) } else { self.below(1 << 63) }),
            name: format!("tenant-{}", self.below(5)),
            fingerprint: self.fingerprint(),
            access_key: format!("FIRST{}", self.below(1000)),
            salt: [0; 16],
        });
        let command = Command::CreateTenants { order, credential_key, tenants: tenants.collect() };
        self.earlier_orders.push(command.clone());
        self.apply(command);
    }

    pub fn rotate_access_keys(&mut self, order: Order, tenants: Vec<TenantId>) -> Command {
        let successors = self.state.view.access_keys.keys().map(|old| {
            (old.clone(), NewSuccessor { access_key: format!("{old}+"), salt: [2; 16] })
        });
        let successors = successors.collect();
        let (overlap, is_for_tenant) = (Duration::from_secs(self.below(3)), self.one_in(2));
        Command::RotateAccessKeys(Rotation { order, tenants, overlap, is_for_tenant, successors })
    }

    pub fn change_keys(&mut self, order: Order, tenants: &[TenantId]) -> Command {
        let some = vec![self.version_of(tenants.first().copied().unwrap_or_default())];
        let change = match self.below(9) {
            0 | 1 => KeyOrder::Rotate,
            2 => KeyOrder::Revoke(Vec::new()),
            3 => KeyOrder::Revoke(some),
            4 => KeyOrder::Prune(some),
            5 => KeyOrder::Rekey(()),
            _ => KeyOrder::Reprotect { again: self.one_in(2) },
        };
        let tenants = Vec::from_iter(tenants.iter().map(|id| {
            let version = self.state.view.tenants.get(id).map(|it| it.active.next());
            (*id, version.map(|version| FreshKey { version, fingerprint: self.fingerprint() }))
        }));
        let command = Command::ChangeKeys { order, change, tenants };
        if self.one_in(4) {
            let holders = self.state.view.key_holders();
            return Command::Keys(KeyCommand::WithNewKeys(holders, Box::new(command)));
        }
        command
    }

    fn record_backup(&mut self, mut order: Order) -> Command {
        use BackupStep::*;
        let (place, now) = (self.pick(["node-1:/backup", "vault"]), self.state.view.revision);
        if place != "vault" {
            order.actor = "key:node-1".into();
        }
        let rare = [Forget, Keep(false), FinishCopyOnWrite(now), FinishWithoutLostKeys(now)];
        let rare = self.pick(rare.into_iter().chain([LeaveToOperator(())]));
        let step = self.pick([Begin, Begin, Finish(now), Finish(now), Keep(true), rare]);
        let key =
            self.pick([None, Some(1), Some(2)]).map(|it| keyfall_types::Fingerprint([it; 16]));
        Command::Keys(KeyCommand::Backup(RecordBackup { order, place: place.into(), step, key }))
    }

    fn administration(&mut self, id: TenantId) -> Administration {
        let (view, node) = (self.state.view.clone(), self.node());
        let tenant = view.tenants.get(&id).map(|it| it.name.clone()).unwrap_or_default();
        let name = self.pick(["ann", "bob", "cid"]).to_owned();
        let role = self.pick([Role::Admin, Role::Admin, Role::Responder]);
        let expires_at = self.one_in(4).then_some(self.now.plus(HOUR));
        let token_hash = Grant { role, tenant: None, expires_at }.entry(&self.below(3).to_string());
        let tenants = self.pick([Tenants::All, Tenants::Named(vec![tenant.clone()])]);
        match self.below(22) {
            0 => Administration::Settings(SettingsChange {
                job_deadline: self.maybe(HOUR),
                trust_syncs: Some(self.one_in(2)),
                code: self.one_in(3).then_some(Code::ThreePlusThree),
                ..SettingsChange::default()
            }),
            1..4 => Administration::SetAdmin { name, token_hash: self.maybe(token_hash) },
            4 => Administration::AdoptAdmin { name, token_hash },
            5 => {
                let quota =
                    Quota { bytes: self.maybe(5), objects: self.maybe(5), ..Quota::default() };
                Administration::SetQuota { tenant, quota }
            }
            6 => {
                let usage = Usage { bytes: self.below(9), objects: self.below(9) };
                Administration::NoteUsage { tenant, usage }
            }
            7 => self.pick([
                Administration::Note { action: "export".into(), detail: String::new() },
                Administration::ConfirmAccessKeys(()),
                Administration::SkipRecovery(name),
                Administration::GiveUpDisks { nodes: vec![node], detail: String::new() },
            ]),
            8 if self.one_in(4) => {
                let id = self.pick([4, 6, 19].map(NodeId));
                Administration::WithdrawNode(crate::nodes::founder(id))
            }
            8 => {
                let nodes = vec![self.down_node()];
                Administration::Abandon(AbandonedNodes { nodes, is_in_effect: false })
            }
            9 => Administration::WriteOff(FruitlessSearch {
                tenant: id,
                chunks: [ChunkId([self.below(3) as u8; 16])].into(),
                disks: view.nodes.iter().map(|(id, it)| (*id, it.incarnation)).collect(),
            }),
            10..13 => Administration::DestroyedDisk(DestroyedDisk {
                tenants,
                serial: None,
                node: {
                    let evicted = view.nodes.keys().copied().filter(|id| view.is_evicted(*id));
                    view.nodes[&self.any(evicted).unwrap_or(node)].name.clone()
                },
                is_former: self.one_in(2),
                statement: "shredded".into(),
                is_stolen: self.one_in(3),
            }),
            13 | 14 => {
                let secret = WebhookSecret { credential_version: KeyVersion::FIRST, salt: [3; 16] };
                let url = "https://hook.example/path".into();
                let set = WebhookChange::Set(Webhook { url, ca_pem: None, secret, order: None });
                let (test, remove) = (WebhookChange::Test, WebhookChange::Remove);
                Administration::Webhook(self.pick([set.clone(), set, test, remove]))
            }
            15 => Administration::WaiveAccessKeys((tenants, "they are unused".into())),
            16 => Administration::PkiStep((self.pick(["new-ca", "drop-old-ca"]).into(), name)),
            17 | 18 => Administration::OpenIncident(match view.is_storage(node) {
                _ if self.one_in(3) => Stolen::Backup("vault".into()),
                true => Stolen::StorageNode(node.node().first_disk()),
                false => Stolen::KeyNode(node),
            }),
            _ => {
                let theft = self.any(&view.thefts);
                let steps = theft.iter().flat_map(|(_, it)| it.open_steps().take(3)).collect();
                let incident = theft.map_or(1, |(number, _)| *number);
                Administration::WaiveSteps(StepWaiver { incident, steps, reason: "done".into() })
            }
        }
    }
}
