//! Keeps the view's record of how the wall clocks stand to the steady clock.

use std::time::Duration;

use keyfall_proto::grant::Grant;
use keyfall_proto::view::{
    ClockHistory, ClockStep, ClusterView, Credential, changes, one_of_each_node,
};
use keyfall_types::{FormatVersion, Timestamp};

use super::State;

/// The lag is noted again once it is wrong by more than this.
pub(super) const LAG_PRECISION: Duration = Duration::from_secs(1);

fn lead_of_rules(view: &ClusterView) -> Duration {
    view.credential_leads.get(&Credential::rules()).copied().unwrap_or_default()
}

impl State {
    /// The lead to note, if any. `wall_clocks` has the reading of each storage node that is up, in order.
    pub fn new_clock_lead(&self, wall_clocks: &[Timestamp]) -> Option<Duration> {
        self.view.clocks.new_lead(self.comparable_least_time()?, wall_clocks)
    }

    /// The same for lifecycle rules. Their lead never falls, so no one machine may raise it. Either most
    /// of all storage nodes must be that far behind, those that are down included, or most of those
    /// that are up and most of all key voters. `of_voters` has their readings, in order.
    pub fn new_lead_of_rules(
        &self,
        wall_clocks: &[Timestamp],
        of_voters: &[Timestamp],
    ) -> Option<Duration> {
        let (least_time, old) = (self.comparable_least_time()?, lead_of_rules(&self.view));
        let members = one_of_each_node(self.storage_members().map(|(id, _)| id)).count();
        let with_voters = wall_clocks
            .get(wall_clocks.len() / 2)
            .zip(of_voters.get(self.view.key_voters().count() / 2))
            .map(|(storage, voters)| storage.max(voters));
        let time = wall_clocks.get(members / 2).into_iter().chain(with_voters).min()?;
        let lead = ClockHistory::default().new_lead(least_time, &[*time])?;
        let new = Credential::rules().lead_after(old, lead, least_time);
        (new > old + LAG_PRECISION).then_some(new)
    }

    /// The same for the lag.
    pub fn new_clock_lag(&self, wall_clocks: &[Timestamp]) -> Option<Duration> {
        let lag = wall_clocks.get(wall_clocks.len() / 2)?.since(self.comparable_least_time()?);
        self.clock_lag.is_none_or(|old| old.abs_diff(lag) > LAG_PRECISION).then_some(lag)
    }

    /// As a gateway judges it whose wall clock shows `now`.
    pub fn has_access_key_expired(&self, id: &str, now: Timestamp) -> bool {
        let lead = self.view.credential_leads.get(&Credential::access_key(id)).copied();
        let least_time = self.least_time().unwrap_or_default().minus(lead.unwrap_or_default());
        let end = self.view.end_of_access_key(id);
        end.is_some_and(|end| end <= now.max(least_time))
    }

    fn comparable_least_time(&self) -> Option<Timestamp> {
        // A restored control's steady clock may still leap, as disks bring their readings.
        self.least_time().filter(|_| self.format() >= FormatVersion::V6 && !self.awaits_disks())
    }

    /// The later of the storage nodes' time and the least time. The leader's clock has no part in it.
    pub(super) fn gateways_time(&self) -> Option<Timestamp> {
        Some(self.comparable_least_time()?.plus(self.clock_lag?))
    }

    pub(super) fn note_clock_step(&mut self, step: ClockStep) {
        self.view.clocks.note_step(step);
        if self.format() >= FormatVersion::V7 {
            self.view.clocks.note_setback(step);
        }
    }

    pub(super) fn note_clock_lead(&mut self, lead: Duration) {
        let Some(least_time) = self.least_time() else { return };
        let steady = self.steady_now();
        self.view.clocks.upgraded_at.get_or_insert(steady);
        self.view.clocks.note_lead(lead, least_time);
        let mut leads = self.view.credential_leads.clone();
        leads.remove(&Credential::rules());
        for (credential, own) in leads {
            let own = credential.lead_after(own, lead, least_time);
            self.set_lead(credential, own);
        }
    }

    /// The clocks may have been corrected since the backup, and be fast again now.
    pub(super) fn take_lead_of_rules(&mut self, later: &ClusterView) {
        if self.format() >= FormatVersion::V6 {
            self.raise_lead_of_rules(lead_of_rules(later));
        }
    }

    pub(super) fn raise_lead_of_rules(&mut self, lead: Duration) {
        self.set_lead(Credential::rules(), lead_of_rules(&self.view).max(lead));
    }

    pub(super) fn time_credentials_since(&mut self, before: &ClusterView) {
        let has_lead = self.view.clocks.lead().is_some_and(|lead| !lead.is_zero());
        let Some(least_time) = self.least_time().filter(|_| has_lead) else { return };
        let keys = changes(&before.access_keys, &self.view.access_keys).map(|(id, key)| {
            (Credential::access_key(id), key.and_then(|it| it.rights.expires_at()))
        });
        let tokens = changes(&before.admins, &self.view.admins).map(|(name, entry)| {
            let end = entry.and_then(|it| Grant::of_entry(it.as_ref()?)?.1.expires_at);
            (Credential::token(name), end)
        });
        for (credential, end) in Vec::from_iter(keys.chain(tokens)) {
            let lead = end.map(|end| self.view.clocks.lead_for(end, least_time));
            self.set_lead(credential, lead.unwrap_or_default());
        }
    }

    fn set_lead(&mut self, credential: Credential, lead: Duration) {
        match lead {
            Duration::ZERO => self.view.credential_leads.remove(&credential),
            _ => self.view.credential_leads.insert(credential, lead),
        };
    }
}
