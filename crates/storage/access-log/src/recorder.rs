//! A gateway's own stream of records.
//!
//! No request ever waits for the log. Records that cannot be kept leave a gap, which readers name.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use futures::future::join_all;
use keyfall_member::Member;
use keyfall_net::Net;
use keyfall_proto::access_log::{
    AccessRecord, CUT_OFF_LIMIT, Extent, FlushAccessLog, HEARTBEAT, LogSegmentId, Moment,
    NO_TENANT, OMITTED,
};
use keyfall_proto::usage::{Hour, STEP_AHEAD, Traffic};
use keyfall_proto::view::LEAST_CORRECTION;
use keyfall_types::{NodeId, TenantId, Timestamp};
use parking_lot::Mutex;
use prometheus_client::metrics::{counter::Counter, gauge::Gauge};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use crate::allowance::{Allowances, Refusal};
use crate::placement::holders;
use crate::wire::{Sections, StoreBatches, Stored};
use crate::{COPIES, MAJORITY};

const FLUSH_EVERY: Duration = Duration::from_secs(2);
const STORE_TIMEOUT: Duration = Duration::from_secs(2);
/// The clock may go back this far before a new segment begins. Until then, dates wait for it.
const CLOCK_JITTER: Duration = Duration::from_secs(2);
/// A download gets no further record this soon after its last, since clocks differ by as much.
const MOMENT: Duration = Duration::from_millis(10);
const SEGMENT_BYTES: usize = 4 << 20;
const SEGMENT_AGE: Duration = Duration::from_hours(1);
/// With a full segment, this still fits in one call.
const MAX_PENDING_BYTES: usize = 24 << 20;

pub struct Recorder {
    net: Net,
    member: Member,
    /// What the log may take of this node's volume.
    most_bytes: u64,
    started: Instant,
    /// The date at which the last start's stream ended, if that stopped cleanly.
    stopped_at: Option<Timestamp>,
    allowances: Mutex<Allowances>,
    pending: Mutex<Pending>,
    is_much_pending: Notify,
    /// Requests that have begun, and have no record yet.
    running: AtomicUsize,
    stream: tokio::sync::Mutex<Option<Segment>>,
    /// When it last had a lease, or all its holders stored a batch.
    heard: Mutex<Instant>,
    lost_records: Counter,
    copies: Gauge,
}

#[derive(Default)]
struct Pending {
    sections: Sections,
    bytes: usize,
    records: u64,
    /// The earliest and the latest of their times.
    times: Option<(Timestamp, Timestamp)>,
    /// Every record since then was dropped.
    overflowed_at: Option<Timestamp>,
    /// The last date that a record or a batch got.
    last_date: Timestamp,
    /// The highest stamp that a record or this batch got.
    stamp: Option<Timestamp>,
    /// The clock's last reading, and when it was taken.
    last_reading: Option<(Timestamp, Instant)>,
    /// The hours in which the clock stepped ahead.
    steps_ahead: BTreeSet<Hour>,
    /// The earliest and the latest time of the refusals that got no record, by the tenant that
    /// is told of them, and by whether all the others are told too.
    omitted: BTreeMap<(TenantId, bool), (Timestamp, Timestamp)>,
    /// The last record of each download that still runs.
    downloads: BTreeMap<u64, (TenantId, AccessRecord)>,
    usage: BTreeMap<(Hour, TenantId), Traffic>,
}

/// The log shows a download as running until this is dropped.
pub struct Download {
    recorder: Arc<Recorder>,
    tenant: TenantId,
    number: u64,
}

impl Download {
    pub fn count_sent(&self, bytes: usize) {
        self.recorder.count(self.tenant, Traffic { bytes_out: bytes as u64, ..Traffic::NONE });
    }
}

impl Drop for Download {
    fn drop(&mut self) {
        let (recorder, pending) = (&self.recorder, &mut *self.recorder.pending.lock());
        if let Some((tenant, mut record)) = pending.downloads.remove(&self.number) {
            let now = pending.moment(&recorder.member);
            recorder.continue_download(pending, tenant, &mut record, now, MOMENT);
        }
    }
}

impl Pending {
    fn moment(&mut self, member: &Member) -> Moment {
        let Moment { date, stamp } = member.moment();
        self.stamp = self.stamp.max(stamp);
        Moment { date: self.date(date), stamp }
    }

    fn date(&mut self, now: Timestamp) -> Timestamp {
        let read_at = Instant::now();
        if let Some((before, at)) = self.last_reading.replace((now, read_at))
            && now.since(before) >= read_at - at + LEAST_CORRECTION
        {
            self.steps_ahead.insert(Hour::of(before));
        }
        if now > self.last_date || self.last_date.since(now) > CLOCK_JITTER {
            self.last_date = now;
        }
        self.last_date
    }

    fn append(&mut self, tenant: TenantId, record: &AccessRecord) {
        let section = self.sections.entry(tenant).or_default();
        let before = section.len();
        record.append_to(section);
        (self.bytes, self.records) = (self.bytes + section.len() - before, self.records + 1);
        self.cover(record.time);
    }

    fn cover(&mut self, time: Timestamp) {
        let (earliest, latest) = self.times.unwrap_or((time, time));
        self.times = Some((earliest.min(time), latest.max(time)));
    }

    /// The notes go in the batch that covers their time, so that no crash can lose them unseen.
    fn note_omissions(&mut self) {
        for ((tenant, is_for_all), (from, time)) in std::mem::take(&mut self.omitted) {
            let (access_key, continues) = (is_for_all.then(String::new), Some(from));
            let note =
                AccessRecord { time, access_key, status: OMITTED, continues, ..Default::default() };
            self.cover(from);
            self.append(tenant, &note);
        }
    }
}

/// The newest segment. It stays in memory, so that any node can become its holder.
struct Segment {
    extent: Extent,
    sections: Sections,
    bytes: usize,
    began: Instant,
    /// No stamp has been lower since it began.
    least_stamp: Timestamp,
    extended: Instant,
    /// How many batches each holder has stored.
    stored: BTreeMap<NodeId, u32>,
    /// The records that no holder has.
    unstored_records: u64,
}

impl Segment {
    fn new(id: LogSegmentId, Moment { date: from, stamp }: Moment, member: &Member) -> Self {
        let (sections, bytes, stored, unstored_records) = Default::default();
        let (began, extended) = (Instant::now(), Instant::now());
        let (lead, stamps) = (Duration::ZERO, stamp.zip(stamp));
        let extent = Extent { id, batches: 0, from, to: from, is_last: false, lead, stamps };
        let least_stamp = member.view().clocks.least_stamp;
        Self { extent, sections, bytes, began, least_stamp, extended, stored, unstored_records }
    }

    fn extend(&mut self, pending: &Pending, now: Timestamp) {
        for (tenant, bytes) in &pending.sections {
            self.sections.entry(*tenant).or_default().extend(bytes);
        }
        let latest = pending.times.map(|(_, latest)| latest).unwrap_or_default();
        // Each batch ends later than the one before, or a copy that lacks it would show no gap.
        let least = self.extent.to.plus(Duration::from_millis(1)).max(latest);
        self.extent.to = pending.overflowed_at.unwrap_or(now).max(least);
        if let Some(stamp) = pending.stamp {
            let at_first = stamp.minus(self.began.elapsed()).max(self.least_stamp);
            let (first, highest) = self.extent.stamps.unwrap_or((at_first, stamp));
            self.extent.stamps = Some((first, highest.max(stamp)));
        }
        self.extent.batches += 1;
        (self.bytes, self.extended) = (self.bytes + pending.bytes, Instant::now());
        self.unstored_records += pending.records;
    }
}

impl Recorder {
    pub(crate) fn new(
        net: Net,
        member: Member,
        most_bytes: u64,
        stopped_at: Option<Timestamp>,
    ) -> Arc<Self> {
        let (lost_records, copies) = (Counter::default(), Gauge::default());
        let mut registry = member.metrics().lock();
        let help = "Records of this gateway's requests that no node has stored";
        registry.register("access_log_lost_records", help, lost_records.clone());
        let help = "Nodes that have stored this gateway's latest records";
        registry.register("access_log_copies", help, copies.clone());
        drop(registry);
        let id = LogSegmentId { gateway: member.me(), start: member.start(), number: 0 };
        let from = Moment { date: Timestamp::now(), stamp: None };
        let stream = Some(Segment::new(id, from, &member)).into();
        let (pending, is_much_pending, running) = Default::default();
        let recorder = Arc::new(Self {
            net: net.clone(),
            member,
            most_bytes,
            started: Instant::now(),
            stopped_at,
            allowances: Mutex::default(),
            pending,
            is_much_pending,
            running,
            stream,
            heard: Mutex::new(Instant::now()),
            lost_records,
            copies,
        });
        let weak = Arc::downgrade(&recorder);
        net.handle(move |_, FlushAccessLog| {
            // A flush must not be dropped with its caller.
            let flush = weak.upgrade().map(|it| {
                it.continue_downloads(MOMENT);
                tokio::spawn(async move { it.flush(false).await })
            });
            async { flush?.await.ok()? }
        });
        recorder
    }

    /// If so, the gateway must not answer: readers may take its gap to have ended.
    pub fn is_cut_off(&self) -> bool {
        !self.member.may_serve_clients() && self.heard.lock().elapsed() > CUT_OFF_LIMIT
    }

    /// Call [`Self::record`], or one of the two methods after it, once for each of these.
    pub fn begin_request(&self) {
        self.running.fetch_add(1, SeqCst);
    }

    /// Adds to the tenant's figures to bill by. Call this before the request is recorded.
    pub fn count(&self, tenant: TenantId, traffic: Traffic) {
        let mut pending = self.pending.lock();
        let hour = Hour::of(pending.date(self.member.common_clock()));
        *pending.usage.entry((hour, tenant)).or_default() += traffic;
    }

    /// Sets the record's time.
    pub fn record(&self, tenant: TenantId, mut record: AccessRecord) {
        self.end_request(&mut self.pending.lock(), tenant, &mut record);
    }

    /// The same, unless refusals of this kind have used up their allowance.
    pub fn record_refusal(&self, tenant: TenantId, mut record: AccessRecord, kind: Refusal) {
        let (view, pending) = (self.member.view(), &mut *self.pending.lock());
        let log_bytes = view.settings.access_log_bytes.0.min(self.most_bytes);
        let (mut allowances, keep) = (self.allowances.lock(), view.settings.access_log_keep.0);
        // Nor may they take the memory that other records need while the holders are slow.
        let fits = allowances.admit(kind, self.started.elapsed(), log_bytes, keep)
            && pending.bytes < MAX_PENDING_BYTES / 2;
        if fits {
            let before = pending.bytes;
            self.end_request(pending, tenant, &mut record);
            allowances.charge(kind, pending.bytes - before);
            return;
        }
        let time = pending.date(self.member.common_clock());
        self.running.fetch_sub(1, SeqCst);
        // A stranger could name the keys of thousands of tenants, and so cause as many notes.
        let told = if kind == Refusal::OverRate { tenant } else { NO_TENANT };
        let span = pending.omitted.entry((told, kind == Refusal::Unverified));
        let (from, to) = span.or_insert((time, time));
        (*from, *to) = (time.min(*from), time.max(*to));
    }

    /// The same for an answer whose body has yet to be sent.
    pub fn record_download(
        self: &Arc<Self>,
        tenant: TenantId,
        mut record: AccessRecord,
    ) -> Download {
        let pending = &mut *self.pending.lock();
        self.end_request(pending, tenant, &mut record);
        let number = pending.downloads.last_key_value().map_or(0, |(last, _)| last + 1);
        pending.downloads.insert(number, (tenant, record));
        Download { recorder: self.clone(), tenant, number }
    }

    fn end_request(&self, pending: &mut Pending, tenant: TenantId, record: &mut AccessRecord) {
        // Under the lock, so that no batch claims a time whose records it lacks.
        Moment { date: record.time, stamp: record.stamp } = pending.moment(&self.member);
        self.running.fetch_sub(1, SeqCst);
        self.add(pending, tenant, record);
    }

    /// Gives a further record to each running download whose last is as old as `age`.
    fn continue_downloads(&self, age: Duration) {
        let pending = &mut *self.pending.lock();
        let now = pending.moment(&self.member);
        let mut downloads = std::mem::take(&mut pending.downloads);
        for (tenant, record) in downloads.values_mut() {
            self.continue_download(pending, *tenant, record, now, age);
        }
        pending.downloads = downloads;
    }

    fn continue_download(
        &self,
        pending: &mut Pending,
        tenant: TenantId,
        last: &mut AccessRecord,
        now: Moment,
        age: Duration,
    ) {
        let by_stamps = now.stamp.zip(last.stamp).map(|(now, then)| now.since(then));
        if now.date.since(last.time) >= age || by_stamps >= Some(age) {
            (last.continues, last.time, last.stamp) = (Some(last.time), now.date, now.stamp);
            self.add(pending, tenant, last);
        }
    }

    fn add(&self, pending: &mut Pending, tenant: TenantId, record: &AccessRecord) {
        if pending.bytes >= MAX_PENDING_BYTES {
            pending.overflowed_at.get_or_insert(record.time);
            self.lost_records.inc();
            return;
        }
        let was_little = pending.bytes < SEGMENT_BYTES;
        pending.append(tenant, record);
        if was_little && pending.bytes >= SEGMENT_BYTES {
            self.is_much_pending.notify_one();
        }
    }

    pub(crate) async fn keep_flushing(self: Arc<Self>) {
        _ = timeout(FLUSH_EVERY, self.member.wait_for_lease()).await;
        loop {
            self.continue_downloads(HEARTBEAT);
            self.flush(false).await;
            _ = timeout(FLUSH_EVERY, self.is_much_pending.notified()).await;
        }
    }

    /// Returns how far the stream goes, whether or not any node has stored that.
    pub(crate) async fn flush(&self, ends_stream: bool) -> Option<Extent> {
        let mut stream = self.stream.lock().await;
        let has_lease = self.member.has_lease();
        if self.member.may_serve_clients() {
            *self.heard.lock() = Instant::now();
        }
        let is_first =
            stream.as_ref().is_some_and(|it| (it.extent.id.number, it.extent.batches) == (0, 0));
        let (pending, now, is_idle) = {
            let mut pending = self.pending.lock();
            let now = pending.moment(&self.member).date;
            pending.note_omissions();
            let mut usage = std::mem::take(&mut pending.usage);
            // The first lease may correct a clock by which nothing was counted.
            if is_first && usage.is_empty() {
                pending.steps_ahead.clear();
            }
            pending.steps_ahead.extend(self.hour_of_step_while_down(now).filter(|_| is_first));
            usage.extend(pending.steps_ahead.iter().map(|it| ((*it, STEP_AHEAD), Traffic::NONE)));
            pending.bytes += crate::usage::append(&mut pending.sections, usage);
            let downloads = std::mem::take(&mut pending.downloads);
            let is_idle = self.running.load(SeqCst) == 0 && downloads.is_empty();
            let last_reading = pending.last_reading;
            let next = Pending { last_date: now, last_reading, downloads, ..Pending::default() };
            (std::mem::replace(&mut *pending, next), now, is_idle)
        };
        let segment = stream.as_mut()?;
        if is_first {
            // Only the first lease tells whether this node's own clock is right.
            if !has_lease && pending.records == 0 && !ends_stream {
                return None;
            }
            segment.extent.from = now.minus(segment.began.elapsed());
        }
        // A reader looks for a record only in the segments that cover its time. And a segment that
        // reaches into the future would hide the gap of a crash.
        let earliest = pending.times.map_or(now, |(earliest, _)| earliest.min(now));
        let is_uncovered = pending.records > 0 && earliest < segment.extent.from;
        if is_uncovered || segment.extent.to.since(earliest) > CLOCK_JITTER {
            self.begin_next(segment, earliest);
        }
        let is_due = segment.extent.batches == 0 || segment.extended.elapsed() >= HEARTBEAT;
        let first_batch = segment.extent.batches;
        // A batch for each reader would cost three syncs, and slow every later reader.
        if !pending.sections.is_empty() || ends_stream || is_due {
            segment.extend(&pending, now);
            // A request that still runs may yet be answered.
            segment.extent.is_last = ends_stream && is_idle && pending.overflowed_at.is_none();
        }
        let extent = segment.extent;
        let copies =
            self.send(segment, StoreBatches::new(extent, first_batch, pending.sections)).await;
        let is_old = segment.began.elapsed() >= SEGMENT_AGE;
        let is_over = (is_old || !pending.steps_ahead.is_empty()) && copies >= MAJORITY;
        if ends_stream {
            *stream = None;
        } else if pending.overflowed_at.is_some() {
            let from = now.max(extent.to.plus(Duration::from_millis(1)));
            self.begin_next(segment, from);
            return Some(segment.extent);
        } else if segment.bytes >= SEGMENT_BYTES || is_over {
            self.begin_next(segment, extent.to);
        }
        Some(extent)
    }

    /// Only the machine's boot clock tells such a step ahead from downtime.
    fn hour_of_step_while_down(&self, now: Timestamp) -> Option<Hour> {
        let (stopped_at, down) = self.stopped_at.zip(self.member.time_since_last_start())?;
        (now.since(stopped_at) >= down + LEAST_CORRECTION).then(|| Hour::of(stopped_at))
    }

    fn begin_next(&self, segment: &mut Segment, from: Timestamp) {
        if segment.unstored_records > 0 {
            tracing::warn!(records = segment.unstored_records, "the access log has lost records");
            self.lost_records.inc_by(segment.unstored_records);
        }
        let Extent { id, batches, .. } = segment.extent;
        // Where dates repeat, only a missing number shows that records were lost.
        let hides_loss = segment.unstored_records > 0 && from < segment.extent.to;
        let number = id.number + u32::from(batches > 0) + u32::from(hides_loss);
        let from = Moment { date: from, ..segment.extent.end() };
        *segment = Segment::new(LogSegmentId { number, ..id }, from, &self.member);
    }

    /// Returns how many nodes have all of the segment.
    async fn send(&self, segment: &mut Segment, latest: StoreBatches) -> usize {
        let (view, batches) = (self.member.view(), segment.extent.batches);
        let me = self.member.me();
        let mut nodes = holders(&view, me, |id| view.has_space(id) || id == me && !view.is_up(id));
        if nodes.len() < MAJORITY {
            // A disk that takes no new data may still take this.
            nodes = holders(&view, me, |id| view.is_up(id) || id == me);
        }
        // Every holder would refuse an evicted node. The segment waits in memory for its return.
        nodes.retain(|node| segment.stored.get(node) != Some(&batches) && !view.is_evicted(me));
        let sends = nodes.iter().map(|node| self.send_to(*node, segment, latest.clone()));
        let began = Instant::now();
        let outcomes = join_all(sends).await;
        let has_sent = !outcomes.is_empty();
        for (node, outcome) in nodes.into_iter().zip(outcomes) {
            match outcome {
                Ok(()) => _ = segment.stored.insert(node, batches),
                Err(cause) => tracing::debug!(%node, cause, "a node did not store the access log"),
            }
        }
        let copies = segment.stored.values().filter(|stored| **stored == batches).count();
        segment.unstored_records *= u64::from(copies == 0);
        // A peer that is cut off along with this node is not enough.
        if has_sent && copies >= view.gateways().take(COPIES).count() {
            *self.heard.lock() = began;
        }
        self.copies.set(copies as i64);
        copies
    }

    async fn send_to(
        &self,
        node: NodeId,
        segment: &Segment,
        latest: StoreBatches,
    ) -> Result<(), String> {
        let store = async |batches| {
            self.net
                .call::<StoreBatches>(node, batches, STORE_TIMEOUT)
                .await
                .map_err(|it| it.to_string())?
        };
        if store(latest).await? == Stored::NeedsAll {
            store(StoreBatches::new(segment.extent, 0, segment.sections.clone())).await?;
        }
        Ok(())
    }
}
