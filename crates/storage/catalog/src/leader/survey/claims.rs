//! Lets a new leader leave a survey to the former leader that is answering it, or has done so.
//!
//! Leaders change most in an overload, and each would otherwise ask every witness again. A claim is
//! no proof: it only spares a scan, and the finding still goes to control from the node that made it.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use keyfall_net::Score;
use keyfall_types::{NodeId, RangeId, SurveyId};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::super::balance::{is_fit_to_lead, own_score};
use super::{Surveyor, overlap};
use crate::server::Server;
use crate::wire::IsSurveying;

const ASK_TIMEOUT: Duration = Duration::from_secs(1);
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// Each lasts for as long as its surveyor holds it.
#[derive(Default)]
pub struct Claims(Mutex<BTreeMap<(SurveyId, RangeId), Weak<IsSurveying>>>);

impl Claims {
    pub(super) fn add(&self, claim: IsSurveying) -> Arc<IsSurveying> {
        let (claim, mut all) = (Arc::new(claim), self.0.lock());
        // Only now and then, so that each of many surveys does not walk all the others.
        if all.len().is_power_of_two() {
            all.retain(|_, claim| claim.strong_count() > 0);
        }
        all.insert((claim.id, claim.range), Arc::downgrade(&claim));
        claim
    }
}

/// A node that has lost its leads for a fault of its own would hold the survey up.
pub(super) fn may_carry_on(server: &Server) -> bool {
    is_fit_to_lead(&server.member, server.net.me()) && own_score(server) < Score::Limping
}

pub fn is_surveying(server: &Server, asked: &IsSurveying) -> bool {
    let claims = server.leaders.claims.0.lock();
    let claim = claims.get(&(asked.id, asked.range)).and_then(Weak::upgrade);
    let covers = |claim: Arc<IsSurveying>| {
        claim.survey == asked.survey
            && claim.span.intersect(&asked.span).as_ref() == Some(&asked.span)
    };
    claim.is_some_and(covers) && may_carry_on(server)
}

impl Surveyor<'_> {
    pub(super) fn claim(&self) -> Option<IsSurveying> {
        let (range, span) = (self.hosted.replica.id(), overlap(self.hosted, &self.survey)?);
        Some(IsSurveying { id: self.id, survey: self.survey.clone(), range, span })
    }

    /// Returns once no voter has a claim, or this node no longer leads.
    pub(super) async fn leave_to_others(&self) {
        let mut voters = Vec::from_iter(self.hosted.group.status().voters.iter().map(|it| it.node));
        while self.leads()
            && let Some(holder) = self.holder_among(voters).await
        {
            voters = vec![holder];
            sleep(ASK_AGAIN_AFTER).await;
        }
    }

    async fn holder_among(&self, mut nodes: Vec<NodeId>) -> Option<NodeId> {
        let (net, view, claim) = (&self.server.net, self.server.member.view(), &self.claim()?);
        // The span has names in it.
        nodes.retain(|it| view.is_up(*it) && !view.is_denied_keys(*it) && !net.is_silent(*it));
        let ask = |node| async move { (node, net.call(node, claim.clone(), ASK_TIMEOUT).await) };
        let mut answers = FuturesUnordered::from_iter(nodes.into_iter().map(ask));
        while let Some((node, answer)) = answers.next().await {
            if answer == Ok(true) {
                return Some(node);
            }
        }
        None
    }
}
