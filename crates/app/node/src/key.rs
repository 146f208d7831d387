//! The parts of a key node, in the order in which they start.

use std::sync::Arc;

use anyhow::{Context, Result};
use keyfall_audit::Audit;
use keyfall_control::{Control, ControlConfig};
use keyfall_keys::{KeyRing, KeyService};
use keyfall_member::Member;
use keyfall_proto::view::NodeKind;

use crate::run::Parts;
use crate::{Identities, NodeConfig};

pub struct KeyParts {
    /// Voters only.
    control: Option<Control>,
    member: Member,
    keys: KeyService,
}

impl Parts for KeyParts {
    async fn start(config: &NodeConfig, identities: &Identities) -> Result<Self> {
        let net = &identities.net;
        let root_key = config.root_key.as_deref().context("a key node needs `root_key`")?;
        let ring = KeyRing::open(net.clone(), &config.data_dir, root_key).await?;
        let (control, member) = if config.kind == NodeKind::KeyVoter {
            let gate = ring.clone();
            let control_config = ControlConfig {
                member: config.into(),
                genesis: config.load_genesis()?,
                may_vote: Arc::new(move || gate.may_vote()),
            };
            let control = Control::start(net.clone(), control_config).await?;
            ring.follow(control.view());
            let member = control.join().await?;
            (Some(control), member)
        } else {
            (None, Member::join(net.clone(), config.into()).await?)
        };
        let audit = Audit::start(net.clone(), member.clone(), &config.data_dir).await?;
        let keys = KeyService::start(net.clone(), member.clone(), ring, audit);
        member.start_renewing();
        Ok(Self { control, member, keys })
    }

    fn member(&self) -> &Member {
        &self.member
    }

    async fn failed(&self) -> String {
        match &self.control {
            Some(control) => control.failed().await,
            None => std::future::pending().await,
        }
    }

    async fn stop(self) {
        self.keys.stop().await;
        self.member.stop_cleanly().await;
        if let Some(control) = self.control {
            control.stop().await;
        }
    }
}
