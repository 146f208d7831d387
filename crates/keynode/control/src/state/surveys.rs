//! The running surveys, and what the catalog's ranges have found for each.

use std::collections::BTreeSet;
use std::mem::take;
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use imbl::OrdMap;
use keyfall_proto::catalog::{Position, Span};
use keyfall_proto::control::{LackingChunk, SurveyCounts, SurveyFinding};
use keyfall_proto::exposure::ListPart;
use keyfall_proto::view::{ClusterView, Code, Survey};
use keyfall_types::{
    ChunkId, FormatVersion, GroupId, NodeId, Start, SurveyId, TenantId, Timestamp,
};
use serde::{Deserialize, Serialize};

use super::Clock;
use super::context::Context;
use super::stored::Stored;

const MAX_LACKING_PER_RANGE: usize = 16;
/// A dry run's count that is this old has lost its caller.
const COUNT_LIFETIME: Duration = Duration::from_mins(2);
/// No range takes this long for its part of a survey.
const LONGEST_SCAN: Duration = Duration::from_hours(1);
const RESULT_KEPT_FOR: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Surveys {
    /// One for each entry of `view.surveys`.
    running: OrdMap<SurveyId, SurveyRecord>,
    last_survey: u64,
    /// The survey of the groups whose fill may have left a chunk behind.
    doubt: Option<SurveyId>,
}

/// Anyone may read the table. Only this module can change it.
impl Deref for Surveys {
    type Target = OrdMap<SurveyId, SurveyRecord>;

    fn deref(&self) -> &Self::Target {
        &self.running
    }
}

impl Surveys {
    pub(super) fn load(stored: &mut Stored) -> Self {
        Self {
            running: take(&mut stored.surveys),
            last_survey: take(&mut stored.last_survey),
            doubt: take(&mut stored.doubt),
        }
    }

    pub(super) fn store(self, stored: &mut Stored) {
        let Self { running, last_survey, doubt } = self;
        stored.surveys = running;
        stored.last_survey = last_survey;
        stored.doubt = doubt;
    }

    pub(super) fn doubt(&self) -> Option<SurveyId> {
        self.doubt
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SurveyPurpose {
    Destruction(TenantId),
    Departure(NodeId),
    /// A dry run. It stays until its caller has read it.
    Count {
        started_at: Timestamp,
    },
    /// A survey of the groups whose fill may have left a chunk behind. Their members are not
    /// settled meanwhile.
    #[serde(with = "keyfall_types::only_v2")]
    Doubt(()),
    /// See [`JobRecord::early_survey`].
    #[serde(with = "keyfall_types::only_v4")]
    Early(TenantId),
    /// Shows that no chunk of the tenant needs what this start of the node could not read. It stays
    /// until the node has heard so.
    #[serde(with = "keyfall_types::only_v8")]
    Unread((NodeId, Start, TenantId)),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SurveyRecord {
    pub purpose: SurveyPurpose,
    span: Span,
    /// The findings, by where they start. They overlap only if a range merged and split again
    /// during the survey.
    findings: OrdMap<Position, SurveyFinding>,
    /// When it began or a range last passed, by control's uptime.
    #[serde(default, with = "keyfall_types::since_v2")]
    pub advanced_at: Duration,
}

fn encloses(outer: &Span, inner: &Span) -> bool {
    outer.intersect(inner).as_ref() == Some(inner)
}

impl SurveyRecord {
    fn add(&mut self, mut finding: SurveyFinding) {
        let Some(span) = finding.span.intersect(&self.span) else { return };
        let first = self.findings.get_prev(&span.start).map_or(&span.start, |(start, _)| start);
        let overlapping: Vec<_> = (self.findings.range(first.clone()..).map(|(_, old)| old))
            .take_while(|old| span.end.as_ref().is_none_or(|end| old.span.start < *end))
            .filter(|old| old.span.intersect(&span).is_some())
            .collect();
        // A range that found nothing lacking will not report again, so no late report may undo it.
        let undoes = |old: &&SurveyFinding| {
            old.lacking.is_empty() && !(finding.lacking.is_empty() && encloses(&span, &old.span))
        };
        let adds_to =
            |old: &SurveyFinding| finding.lacking.is_empty() && !encloses(&old.span, &span);
        if overlapping.iter().any(|old| undoes(old) && !adds_to(old)) {
            return;
        }
        for start in overlapping
            .iter()
            .filter(|old| !undoes(old))
            .map(|old| old.span.start.clone())
            .collect::<Vec<_>>()
        {
            self.findings.remove(&start);
        }
        finding.lacking.truncate(MAX_LACKING_PER_RANGE);
        self.findings.insert(span.start.clone(), SurveyFinding { span, ..finding });
    }

    /// Whether findings with nothing lacking cover the whole span, with no gap (rule 4).
    pub fn has_passed(&self) -> bool {
        let mut reached = Some(&self.span.start);
        for finding in self.findings.values() {
            if reached.is_some_and(|end| *end < finding.span.start) || !finding.lacking.is_empty() {
                return false;
            }
            reached = finding.span.end.as_ref();
        }
        reached == self.span.end.as_ref()
    }

    /// Whether two findings overlap, so that [`Self::counts`] has some rows twice.
    pub fn has_overlap(&self) -> bool {
        let spans = || self.findings.values().map(|finding| &finding.span);
        spans().zip(spans().skip(1)).any(|(left, right)| left.intersect(right).is_some())
    }

    /// Whether a range has reported on `position`.
    pub fn has_heard_of(&self, position: &Position) -> bool {
        let finding = self.findings.get_prev(position);
        !self.span.contains(position) || finding.is_some_and(|(_, old)| old.span.contains(position))
    }

    pub fn span(&self) -> &Span {
        &self.span
    }

    pub fn range_count(&self) -> u64 {
        self.findings.len() as u64
    }

    /// In the order of their spans.
    pub fn findings(&self) -> impl Iterator<Item = &SurveyFinding> {
        self.findings.values()
    }

    pub fn counts(&self) -> SurveyCounts {
        self.findings
            .values()
            .map(|finding| finding.counts)
            .fold(SurveyCounts::default(), std::ops::Add::add)
    }

    /// `None` if a range reported before format 5, and so with no hash.
    pub fn list_parts(&self) -> Option<Vec<ListPart>> {
        let listing = self.findings.values().filter(|it| it.counts.exposed_versions != Some(0));
        listing.map(|finding| finding.exposed).collect()
    }

    /// `None` if a range reported before format 6, and so did not say.
    pub(super) fn excused(&self) -> Option<BTreeSet<ChunkId>> {
        let each: Option<Vec<_>> = self.findings.values().map(|it| it.excused.as_ref()).collect();
        Some(each?.into_iter().flatten().copied().collect())
    }

    pub fn lacking(&self) -> impl Iterator<Item = &LackingChunk> {
        self.findings.values().flat_map(|finding| &finding.lacking)
    }
}

impl Surveys {
    pub(super) fn start_survey(
        &mut self,
        cx: &mut Context,
        purpose: SurveyPurpose,
        survey: Survey,
    ) -> SurveyId {
        self.last_survey += 1;
        let id = SurveyId(self.last_survey);
        let (span, findings) = (survey.span.clone(), OrdMap::new());
        let record = SurveyRecord { purpose, span, findings, advanced_at: cx.clock.uptime() };
        self.running.insert(id, record);
        cx.view.surveys.insert(id, Arc::new(survey));
        id
    }

    pub(super) fn end_survey(
        &mut self,
        view: &mut ClusterView,
        id: SurveyId,
    ) -> Option<SurveyRecord> {
        let record = self.running.remove(&id)?;
        view.surveys.remove(&id);
        Some(record)
    }

    /// Has the ranges confirm that every chunk of these groups, or of all, is on most of its members.
    pub(super) fn survey_groups(
        &mut self,
        cx: &mut Context,
        purpose: SurveyPurpose,
        groups: Option<BTreeSet<GroupId>>,
    ) -> SurveyId {
        let (span, copies_needed) = (Span::everything(), Code::Copies.safe() as u8);
        self.start_survey(cx, purpose, Survey { groups, ..Survey::new(span, copies_needed, true) })
    }

    /// Starts the survey of the groups in doubt afresh, with these too.
    pub(super) fn doubt_groups(&mut self, cx: &mut Context, mut groups: BTreeSet<GroupId>) {
        if let Some(earlier) = self.doubt.take() {
            groups.extend(cx.view.surveys[&earlier].groups.iter().flatten());
            self.end_survey(cx.view, earlier);
        }
        if !groups.is_empty() && cx.view.format >= FormatVersion::V2 {
            self.doubt = Some(self.survey_groups(cx, SurveyPurpose::Doubt(()), Some(groups)));
        }
    }

    pub(super) fn start_count(&mut self, cx: &mut Context, tenant: TenantId) -> SurveyId {
        let span = Span::of_tenant(tenant);
        let survey = Survey::new(span, 0, true);
        self.start_survey(cx, SurveyPurpose::Count { started_at: cx.clock.now() }, survey)
    }

    pub(super) fn end_count(&mut self, view: &mut ClusterView, id: SurveyId) {
        let purpose = self.running.get(&id).map(|record| record.purpose);
        if let Some(SurveyPurpose::Count { .. } | SurveyPurpose::Unread(_)) = purpose {
            self.end_survey(view, id);
        }
    }

    pub fn unread(&self, view: &ClusterView, node: NodeId, tenant: TenantId) -> Option<SurveyId> {
        let purpose = SurveyPurpose::Unread((node, view.nodes.get(&node)?.start, tenant));
        self.running.iter().find(|(_, record)| record.purpose == purpose).map(|(id, _)| *id)
    }

    pub fn lacks_unread(&self, view: &ClusterView, node: NodeId, tenant: TenantId) -> bool {
        view.format >= FormatVersion::V8
            && view.nodes.contains_key(&node)
            && self.unread(view, node, tenant).is_none()
    }

    pub(super) fn survey_unread(&mut self, cx: &mut Context, node: NodeId, tenant: TenantId) {
        if self.lacks_unread(cx.view, node, tenant) {
            let purpose = SurveyPurpose::Unread((node, cx.view.nodes[&node].start, tenant));
            let survey = Survey::new(Span::of_tenant(tenant), Code::Copies.safe() as u8, true);
            self.start_survey(cx, purpose, survey);
        }
    }

    /// The surveys whose callers no longer ask. One that still does gets a new one.
    pub fn unwanted(&self, view: &ClusterView, clock: &Clock, now: Timestamp) -> Vec<SurveyId> {
        let is_unwanted = |record: &SurveyRecord| match record.purpose {
            SurveyPurpose::Count { started_at } => now.since(started_at) > COUNT_LIFETIME,
            SurveyPurpose::Unread((node, start, _)) => {
                let patience = if record.has_passed() { RESULT_KEPT_FOR } else { LONGEST_SCAN };
                !view.is_present_start(node, start)
                    || view.groups_kept_on(node).next().is_none()
                    || clock.uptime().saturating_sub(record.advanced_at) > patience
            }
            _ => false,
        };
        self.running.iter().filter(|(_, record)| is_unwanted(record)).map(|(id, _)| *id).collect()
    }

    /// Returns the finding's survey, if that has passed.
    pub(super) fn add_finding(
        &mut self,
        clock: &Clock,
        finding: SurveyFinding,
    ) -> Option<&SurveyRecord> {
        let record = self.running.get_mut(&finding.survey)?;
        if finding.lacking.is_empty() {
            record.advanced_at = clock.uptime();
        }
        record.add(finding);
        record.has_passed().then_some(record)
    }

    /// Every chunk of the groups in doubt is confirmed.
    pub(super) fn end_doubt(&mut self, view: &mut ClusterView) {
        if let Some(id) = self.doubt.take() {
            self.end_survey(view, id);
        }
    }

    /// Goes on with ids above `floor`, since a lost control may have used the lower ones.
    pub(super) fn skip_ids_to(&mut self, floor: u64) {
        self.last_survey = floor.max(self.last_survey);
    }

    /// The same after a restore, which knows only the date.
    pub(super) fn jump_ids_past(&mut self, date: Timestamp) {
        self.last_survey = self.last_survey.max(date.0) + 1;
    }
}
