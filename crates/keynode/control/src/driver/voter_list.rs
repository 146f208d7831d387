//! Keeping a list of the voters that they have signed, so that certificates can be had after some have left.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use keyfall_evidence::certificate::{CertificateError, sign_voters, verify_voters};
use keyfall_proto::control::ControlResult;
use keyfall_proto::operator::{GetVoterList, SignVoters, VoterList};
use tokio::time::{sleep, timeout};

use super::service::Service;
use crate::state::{Command, KeyCommand};

const SIGN_TIMEOUT: Duration = Duration::from_secs(3);
const LOOK_EVERY: Duration = Duration::from_secs(5);

impl Service {
    pub fn serve_voter_list(self: &Arc<Self>) {
        self.handle(|service, _, SignVoters(voters)| async move {
            let agreed = service.replica.wait_until(|state| state.view.has_voters(&voters));
            timeout(SIGN_TIMEOUT, agreed).await.ok()?;
            Some(sign_voters(&voters, &service.net.identity()?))
        });
        self.handle(|service, _, GetVoterList| async move {
            Ok(service.read().await?.keys.voter_list().cloned())
        });
    }

    pub async fn keep_voter_list(&self) -> ControlResult<()> {
        sleep(LOOK_EVERY).await;
        self.update_voter_list().await
    }

    /// Leaves the last list in place while too few voters sign.
    pub async fn update_voter_list(&self) -> ControlResult<()> {
        let (state, Some(identity)) = (self.replica.state(), self.net.identity()) else {
            return Ok(());
        };
        let voters: BTreeSet<_> = state.view.key_voters().collect();
        let is_current = |list: &VoterList| {
            list.voters == voters && verify_voters(list, identity.trust()).is_ok()
        };
        if state.keys.voter_list().is_some_and(is_current) {
            return Ok(());
        }
        let ask = |voter| self.net.call(voter, SignVoters(voters.clone()), SIGN_TIMEOUT);
        let mut answers: FuturesUnordered<_> = state.view.key_voters().map(ask).collect();
        let mut list = VoterList { voters: voters.clone(), signatures: Vec::new() };
        while let Some(answer) = answers.next().await {
            let Ok(Some(signature)) = answer else { continue };
            list.signatures.push(signature);
            match verify_voters(&list, identity.trust()) {
                Ok(_) => return self.commit(Command::Keys(KeyCommand::ListVoters(list))).await,
                Err(CertificateError::TooFewSigners { .. }) => {}
                Err(_) => drop(list.signatures.pop()),
            }
        }
        Ok(())
    }
}
