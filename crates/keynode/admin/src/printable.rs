//! A certificate of destruction for people to read: as a few lines of text, or as a page to print.

use keyfall_proto::certificate::{Certificate, WriteOffRecord};
use keyfall_proto::operator::{Addendum, DiskOutcome};
use keyfall_proto::view::NodeKind;
use keyfall_types::Timestamp;
use serde::Deserialize;
use serde_json::Value;

const STYLE: &str = include_str!("../page/certificate.css");

/// A table, or labelled facts if it has no `head`.
struct Section {
    title: &'static str,
    head: &'static [&'static str],
    rows: Vec<Vec<String>>,
}

fn statement(certificate: &Certificate) -> String {
    let versions: Vec<_> = certificate.versions.iter().map(|v| v.version.to_string()).collect();
    let (noun, verb, it) = match versions.len() {
        1 => ("version", "is", "it"),
        _ => ("versions", "are", "them"),
    };
    let caveat = match certificate.disks_outstanding.is_empty() {
        true => "",
        false => " The disks that are listed as outstanding have not confirmed their erasure.",
    };
    let rest = match certificate.active_version.0 {
        0 => "the tenant is deleted, with all its objects",
        _ if !certificate.written_off.is_empty() => {
            "every chunk that the tenant's objects refer to was found under other keys, except \
             those that were lost and are listed as written off"
        }
        _ => "every chunk that the tenant's objects refer to was found under other keys",
    };
    format!(
        "Key {noun} {} of tenant {} {verb} destroyed. No member storage node holds ciphertext under \
         {it}, and {rest}.{caveat}",
        versions.join(", "),
        certificate.tenant
    )
}

fn size(bytes: u64) -> String {
    bytesize::ByteSize(bytes).display().si().to_string()
}

fn facts(title: &'static str, facts: impl IntoIterator<Item = (&'static str, String)>) -> Section {
    let rows = facts.into_iter().map(|(label, value)| vec![label.to_owned(), value]).collect();
    Section { title, head: &[], rows }
}

/// Before format 5, `swept_at` was the last report, though the job may have waited on after it.
pub fn swept_at_caveat(c: &Certificate) -> Option<String> {
    let is_before_format_5 = c.unsigned_caveat().is_some();
    is_before_format_5.then(|| {
        format!(
            "This time may be too early, as it leaves out any wait for the fence or an eviction. \
             Go by {}, when the catalog was confirmed.",
            c.verified_at
        )
    })
}

/// What [`lines`] adds to the signed text, for places that do not print it.
pub fn unsigned_notes(c: &Certificate) -> Vec<String> {
    let notes = [("Disks clean", swept_at_caveat(c)), ("Not scanned", c.unsigned_caveat())];
    let note = |(line, what): (&str, Option<String>)| {
        Some(format!("Certificate {}, \"{line}\", not in the signed text: {}", c.serial, what?))
    };
    notes.into_iter().filter_map(note).collect()
}

/// A storage node never has a tenant's key, but it can fetch the data keys of its copies. Its theft may
/// be reported after the certificate is signed, so only an addendum tells of that.
fn routine_note(c: &Certificate, addenda: &[Addendum]) -> String {
    let is_stolen_storage = |it: &Addendum| {
        it.disk.kind == NodeKind::Storage && matches!(it.outcome, DiskOutcome::Stolen(_))
    };
    let caveat = if c.exposure_list.is_some() {
        ", but a storage node was reported as stolen. It could fetch data keys, so objects that had \
         a copy on it may be exposed. This job's exposure list includes them"
    } else if addenda.iter().any(is_stolen_storage) {
        ", but a storage disk was reported as stolen. Its node could fetch data keys, so objects that \
         had a copy on it may be exposed. This job made no list of them"
    } else if c.disks_outstanding.iter().any(|it| it.kind == NodeKind::Storage) {
        ". That does not cover the storage disks that are outstanding: if one was stolen, an \
         addendum says so"
    } else {
        ""
    };
    format!("No leak of these versions was reported{caveat}")
}

fn timeline(c: &Certificate, addenda: &[Addendum]) -> Section {
    let began = c.versions.iter().map(|v| v.revoked_at).min().unwrap_or(c.destroyed_at);
    let after = |time: Timestamp| {
        format!("{time} (after {})", keyfall_types::duration::format(time.since(began)))
    };
    let mut steps = Vec::from_iter(c.reason.clone().map(|reason| ("Reason given", reason)));
    steps.extend(c.leaked_at.map(|time| ("Leak, as reported", time.to_string())));
    steps.extend(c.routine.then(|| ("Routine", routine_note(c, addenda))));
    for v in &c.versions {
        steps.push((
            "Revoked",
            format!("{}, version {}, by {}", v.revoked_at, v.version, v.revoked_by),
        ));
    }
    steps.extend(c.fenced_at.map(|time| ("Fence held", after(time))));
    steps.push(("Disks clean", after(c.swept_at)));
    steps.extend(swept_at_caveat(c).map(|what| ("", format!("Not in the signed text: {what}"))));
    steps.push(("Catalog confirmed", after(c.verified_at)));
    let mut orderers: Vec<_> =
        c.versions.iter().map(|v| v.destruction_ordered_by.as_str()).collect();
    orderers.dedup();
    steps.push((
        "Destroyed",
        format!("{}, ordered by {}", after(c.destroyed_at), orderers.join(", ")),
    ));
    facts("Steps", steps)
}

fn totals(c: &Certificate) -> Section {
    let (data, rewritten) = (&c.verified, &c.rewritten);
    let outstanding = c.disks_outstanding.iter();
    let mut outstanding: Vec<_> =
        outstanding.map(|disk| format!("{}: {}", disk.node, disk.reason)).collect();
    if outstanding.is_empty() {
        outstanding.push("none".into());
    }
    let found = [
        (
            "Rewritten",
            format!(
                "{} copies, {}, on {} disks, with any deleted data that awaited collection",
                rewritten.copies,
                size(rewritten.bytes),
                c.nodes.iter().map(|it| u32::from(it.disks.unwrap_or(1))).sum::<u32>()
            ),
        ),
        (
            "Verified",
            format!(
                "{} chunks, {}, of {} object versions, by a scan of {} catalog range(s)",
                data.chunks,
                size(data.bytes),
                data.versions,
                c.ranges_scanned
            ),
        ),
        ("Of those, held", format!("{} versions, {}", data.held_versions, size(data.held_bytes))),
        (
            "Key erased on",
            match c.key_nodes_erased.is_empty() {
                true => "no node".into(),
                false => c.key_nodes_erased.join(", "),
            },
        ),
    ];
    facts(
        "Findings",
        found
            .into_iter()
            .chain(exposure(c).map(|list| ("Exposed", list)))
            .chain(outstanding.into_iter().map(|disk| ("Disks outstanding", disk)))
            .chain(c.written_off.iter().map(|order| ("Written off", write_off(order)))),
    )
}

fn exposure(c: &Certificate) -> Option<String> {
    let hashed =
        if c.exposure_list.is_some() { ", whose list is hashed in the signed form" } else { "" };
    Some(format!("{} object versions{hashed}", c.verified.exposed_versions?))
}

fn write_off(order: &WriteOffRecord) -> String {
    let WriteOffRecord { chunks, ordered_at, ordered_by, disks_outstanding } = order;
    let disks =
        disks_outstanding.iter().map(|it| format!("; {} may have a copy: {}", it.node, it.reason));
    format!(
        "chunks {}, by {ordered_by} at {ordered_at}{}",
        chunks.join(", "),
        String::from_iter(disks)
    )
}

/// What an addendum says, in one sentence.
pub fn addendum(addendum: &Addendum) -> String {
    let Addendum { disk, recorded_at, outcome, .. } = addendum;
    let disk = format!("the disk of {} that is listed as \"{}\"", disk.node, disk.reason);
    match outcome {
        DiskOutcome::Erased => format!("At {recorded_at}, {disk} confirmed its erasure."),
        DiskOutcome::Stolen(word) => format!(
            "At {recorded_at}, {} attested that {disk} was STOLEN: {}",
            word.attested_by, word.statement
        ),
        DiskOutcome::Destroyed { attested_by, statement } => {
            format!(
                "At {recorded_at}, {attested_by} attested that {disk} is destroyed: {statement}"
            )
        }
    }
}

fn summary(
    c: &Certificate,
    addenda: &[Value],
) -> serde_json::Result<impl Iterator<Item = Section>> {
    let addenda: Vec<_> = addenda.iter().map(Addendum::deserialize).collect::<Result<_, _>>()?;
    let rows = addenda.iter().map(|it| vec![addendum(it)]).collect();
    let later = (!addenda.is_empty()).then_some(Section { title: "Addenda", head: &[], rows });
    Ok([timeline(c, &addenda), totals(c)].into_iter().chain(later).chain([not_scanned(c)]))
}

fn not_scanned(c: &Certificate) -> Section {
    let added = c.unsigned_caveat().map(|what| format!("Not in the signed text: {what}"));
    let rows = c.not_scanned.iter().cloned().chain(added).map(|what| vec![what]).collect();
    Section { title: "Not scanned", head: &[], rows }
}

fn details(c: &Certificate) -> [Section; 3] {
    let versions = c.versions.iter().map(|v| {
        let ordered = format!("{} by {}", v.destruction_ordered_at, v.destruction_ordered_by);
        vec![v.version.to_string(), v.fingerprint.clone(), v.created_at.to_string(), ordered]
    });
    let nodes = c.nodes.iter().map(|n| {
        let (copies, bytes) = (n.copies_rewritten.to_string(), size(n.bytes_rewritten));
        let node = n.disks.map_or(n.node.clone(), |disks| format!("{} ({disks} disks)", n.node));
        vec![node, n.incarnation.to_string(), n.reported_at.to_string(), copies, bytes]
    });
    let heads = c
        .audit_heads
        .iter()
        .map(|h| vec![h.chain.clone(), h.entries.to_string(), h.hash.to_string()]);
    [
        Section {
            title: "Key versions",
            head: &["Version", "Fingerprint", "Created", "Destruction ordered"],
            rows: versions.collect(),
        },
        Section {
            title: "Node reports",
            head: &["Node", "Incarnation", "Found clean", "Copies", "Size"],
            rows: nodes.collect(),
        },
        Section {
            title: "Audit chains",
            head: &["Chain", "Entries", "Hash of the last entry"],
            rows: heads.collect(),
        },
    ]
}

fn title(c: &Certificate) -> String {
    format!("Certificate of key destruction no. {}", c.serial)
}

/// The lines of a summary. They hold users' text as it is.
pub fn lines(signed: &Value, addenda: &[Value]) -> serde_json::Result<Vec<String>> {
    let certificate = &Certificate::deserialize(signed)?;
    let mut lines = vec![title(certificate), statement(certificate)];
    for section in summary(certificate, addenda)? {
        lines.extend([String::new(), section.title.to_owned()]);
        lines.extend(section.rows.iter().map(|row| match &row[..] {
            [label, value] => format!("  {label:18} {value}"),
            cells => format!("  {}", cells.join(" ")),
        }));
    }
    Ok(lines)
}

/// A page with no scripts or links. It ends with the signed JSON, which alone is the evidence.
pub fn html(signed: &Value, addenda: &[Value]) -> serde_json::Result<String> {
    let c = Certificate::deserialize(signed)?;
    let sections = summary(&c, addenda)?.chain(details(&c));
    let signed_addendum = |signed: &Value| {
        format!("\n<h2>Signed addendum</h2>\n<pre>{}</pre>", escape(&signed.to_string()))
    };
    Ok(format!(
        "<!doctype html>\n<html lang=\"en\"><meta charset=\"utf-8\"><title>{title}</title>\n\
         <style>{STYLE}</style>\n<h1>{title}</h1>\n<p class=\"issued\">Keyfall cluster {cluster}, \
         issued {issued}</p>\n<p class=\"statement\">{statement}</p>\n{sections}\
         <h2>Signed form</h2>\n<p>Save this text as a file, and check it with \
         <code>keyfall certificate verify FILE --ca ca.pem</code>.</p>\n<pre>{json}</pre>{later}</html>\n",
        title = title(&c),
        cluster = escape(&c.cluster),
        issued = c.issued_at,
        statement = escape(&statement(&c)),
        sections = sections.map(|section| table(&section)).collect::<String>(),
        later = String::from_iter(addenda.iter().map(signed_addendum)),
        json = escape(&signed.to_string()),
    ))
}

fn table(section: &Section) -> String {
    let cell = |tag: &str, text: &str| format!("<{tag}>{}</{tag}>", escape(text));
    let head: String = section.head.iter().map(|text| cell("th", text)).collect();
    let row = |row: &Vec<String>| {
        format!("<tr>{}</tr>\n", row.iter().map(|text| cell("td", text)).collect::<String>())
    };
    let rows: String = section.rows.iter().map(row).collect();
    format!("<h2>{}</h2>\n<table><thead>{head}</thead>\n{rows}</table>\n", section.title)
}

/// For the content of elements. Nothing here puts users' text in an attribute.
fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;")
}
