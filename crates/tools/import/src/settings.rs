//! Copies a bucket's settings where Keyfall has none, and compares them where it has.

use keyfall_proto::import::CHANGED_BY_CLIENT;
use keyfall_s3_client::{Client, Element, Error, Method, Request, Response};

use crate::bucket::Bucket;
use crate::gate::Gate;
use crate::retry::Failure::{self, Source, Target};
use crate::retry::is_bare_404;

/// Lifecycle rules go last, since they wait until the bucket has no other problem.
const CARRIED: [&str; 5] = ["versioning", "object-lock", "tagging", "cors", "lifecycle"];
/// Each with its name in requests. Keyfall does not remember that a client removed one, so they are
/// carried only into a bucket that has no version yet.
const PRIVACY: [(&str, &str); 2] =
    [("public-access-block", "publicAccessBlock"), ("ownership-controls", "ownershipControls")];
const NOT_CARRIED: [&str; 6] =
    ["policy", "acl", "replication", "website", "notification", "logging"];
/// An element with one of these texts means what its absence does.
const DEFAULTS: [(&str, &str); 4] = [
    ("MfaDelete", "Disabled"),
    ("ExcludeFolders", "false"),
    ("ExpiredObjectDeleteMarker", "false"),
    ("NewerNoncurrentVersions", "0"),
];

pub fn setting_names() -> impl Iterator<Item = &'static str> {
    NOT_CARRIED.into_iter().chain(CARRIED).chain(PRIVACY.map(|(name, _)| name))
}

fn request(method: Method, bucket: &str, name: &'static str) -> Request {
    let privacy = PRIVACY.into_iter().find(|(known, _)| *known == name);
    Request::new(method, bucket, "").query(privacy.map_or(name, |(_, query)| query), "")
}

/// `None` if it is not set, or the store has no such thing.
pub(crate) async fn get(
    store: &Client,
    bucket: &str,
    name: &'static str,
) -> Result<Option<Response>, Error> {
    match store.send(request(Method::GET, bucket, name)).await {
        Err(error)
            if matches!(error.status(), Some(404 | 405 | 501))
                && error.code() != "NoSuchBucket"
                && !is_bare_404(&error) =>
        {
            Ok(None)
        }
        answer => Ok(Some(answer?).filter(|answer| !answer.body.is_empty() && !is_listing(answer))),
    }
}

/// Some stores ignore the name of a setting that they do not have, and so list the bucket.
fn is_listing(answer: &Response) -> bool {
    answer.root().is_ok_and(|root| root.name == "ListBucketResult")
}

pub(crate) async fn set(
    gate: Gate,
    target: &Client,
    bucket: &str,
    name: &'static str,
    xml: Vec<u8>,
) -> Result<(), Failure> {
    match gate.change(target, request(Method::PUT, bucket, name).digested_body(xml)).await? {
        Err(error) if error.code() == CHANGED_BY_CLIENT => Err(Failure::changed_by_client(name)),
        answer => answer.map(drop).map_err(Target),
    }
}

pub(crate) async fn carry_privacy(bucket: &Bucket) -> anyhow::Result<()> {
    carry_each(bucket, &PRIVACY.map(|(name, _)| name)).await
}

pub(crate) async fn carry_rest(bucket: &Bucket) -> anyhow::Result<()> {
    carry_each(bucket, &[&NOT_CARRIED[..], &CARRIED].concat()).await
}

async fn carry_each(bucket: &Bucket, kinds: &[&'static str]) -> anyhow::Result<()> {
    let import = &bucket.import;
    for &kind in kinds.iter().filter(|kind| !bucket.source().does_without(kind)) {
        let outcome = match NOT_CARRIED.contains(&kind) {
            true => import.patiently(|_| refuse_if_set(bucket, kind)).await,
            false => import.patiently(|target| carry(bucket, target, kind)).await,
        };
        let named = |failure| {
            Failure::not_carried(format!(
                "its {kind} setting is not carried: {failure}. To accept that, give `--without {kind}`"
            ))
        };
        bucket.note(None, outcome.map_err(named))?;
    }
    Ok(())
}

async fn carry(bucket: &Bucket, target: Client, kind: &'static str) -> Result<(), Failure> {
    let wanted = get(&bucket.import.source, &bucket.name, kind).await.map_err(Source)?;
    let held = get(&target, &bucket.name, kind).await.map_err(Target)?;
    let theirs = meaning_of(wanted.as_ref()).map_err(Source)?;
    let ours = meaning_of(held.as_ref()).map_err(Target)?;
    match wanted {
        _ if theirs == ours => Ok(()),
        Some(rules) if ours.is_empty() && kind == "lifecycle" => {
            carry_rules(bucket, &target, rules).await
        }
        Some(_) if ours.is_empty() && !CARRIED.contains(&kind) && !bucket.was_empty => Err(
            Failure::not_carried("Keyfall has none, which a client may have removed; set it there"),
        ),
        Some(wanted) if ours.is_empty() => {
            set(bucket.gate, &target, &bucket.name, kind, wanted.body.into()).await
        }
        _ if theirs.is_empty() => Err(Failure::not_carried("Keyfall has one, and the source none")),
        _ => Err(Failure::not_carried("Keyfall has another one than the source")),
    }
}

/// While the source is in use, Keyfall's locks and tags may be out of date, so no rule may go by them.
async fn carry_rules(bucket: &Bucket, target: &Client, rules: Response) -> Result<(), Failure> {
    bucket.gate.check()?;
    let root = rules.root().map_err(Source)?;
    let mut actions = root.children.iter().flat_map(|rule| &rule.children);
    if actions.any(|it| it.name.ends_with("Transition")) {
        Err(Failure::not_carried("Keyfall has no transitions"))
    } else if !bucket.import.options.is_final {
        bucket.import.counts.lock().rules_waiting.insert(bucket.name.clone());
        Ok(())
    } else if bucket.has_problems() {
        Err(Failure::not_carried(
            "rules delete, so they wait until the bucket has no other problem",
        ))
    } else {
        set(bucket.gate, target, &bucket.name, "lifecycle", rules.body.into()).await
    }
}

async fn refuse_if_set(bucket: &Bucket, kind: &'static str) -> Result<(), Failure> {
    let found = match get(&bucket.import.source, &bucket.name, kind).await {
        // Credentials for reading objects seldom reach these.
        Err(error) if error.status() == Some(403) => None,
        found => found.map_err(Source)?,
    };
    let is_set = match (found, kind) {
        (None, _) => false,
        (Some(_), "policy") => true,
        (Some(grants), "acl") => grants_to_others(&grants).map_err(Source)?,
        (Some(found), _) => !found.root().map_err(Source)?.children.is_empty(),
    };
    if is_set { Err(Failure::not_carried("Keyfall has none")) } else { Ok(()) }
}

/// Whether an ACL names a group, or any account but the bucket's owner.
fn grants_to_others(acl: &Response) -> Result<bool, Error> {
    let owner = acl.root()?.children.into_iter().filter(|it| it.name == "Owner");
    let owner = owner.flat_map(|it| it.children).find(|it| it.name == "ID").map(|it| it.text);
    let is_other = |id: String| !id.is_empty() && Some(&id) != owner.as_ref();
    Ok(acl.texts("ID")?.into_iter().any(is_other)
        || !acl.texts("URI")?.is_empty()
        || !acl.texts("EmailAddress")?.is_empty())
}

/// The same for any two ways in which stores write one setting. Empty if nothing is set.
fn meaning_of(setting: Option<&Response>) -> Result<Vec<Element>, Error> {
    let Some(setting) = setting else { return Ok(Vec::new()) };
    let root = setting.root()?;
    let mut meaning = normalized(root.children);
    // A flag that is missing is off, but a block with every flag off is still there to be read.
    if root.name == "PublicAccessBlockConfiguration" && !meaning.is_empty() {
        meaning.retain(|flag| flag.text != "false");
        meaning.push(Element { children: Vec::new(), ..root });
    }
    Ok(meaning)
}

fn normalized(elements: Vec<Element>) -> Vec<Element> {
    let mut kept = Vec::new();
    for Element { name, mut text, children } in elements {
        let children = normalized(children);
        if name == "Date"
            && let Ok(date) = text.parse::<jiff::Timestamp>()
        {
            text = date.to_string();
        }
        match &*name {
            "Filter" | "And" => kept.extend(children),
            // A store makes one up for a rule that has none.
            "ID" => {}
            _ if text.is_empty() && children.is_empty() || DEFAULTS.contains(&(&name, &text)) => {}
            _ => kept.push(Element { name, text, children }),
        }
    }
    // The first CORS rule that matches is the one that counts.
    if kept.iter().any(|it| it.name != "CORSRule") {
        kept.sort();
    }
    kept.dedup();
    kept
}

#[cfg(test)]
mod tests {
    use super::*;

    fn meaning(xml: &str) -> Vec<Element> {
        let body = format!("<Configuration>{xml}</Configuration>").into();
        meaning_of(Some(&Response { status: 200, headers: Default::default(), body })).unwrap()
    }

    #[test]
    fn an_acl_counts_if_it_names_anyone_but_the_owner() {
        for (owner, grantee, counts) in [
            ("<ID>me</ID>", "<ID>me</ID><DisplayName>Me</DisplayName>", false),
            ("<ID></ID>", "<Type>CanonicalUser</Type>", false),
            ("<ID>me</ID>", "<ID>partner</ID>", true),
            ("", "<ID>partner</ID>", true),
            ("<ID>me</ID>", "<EmailAddress>partner@example.com</EmailAddress>", true),
            ("<ID>me</ID>", "<URI>http://acs.amazonaws.com/groups/global/AllUsers</URI>", true),
        ] {
            let list = format!("<List><Grant><Grantee>{grantee}</Grantee></Grant></List>");
            let body = format!("<Policy><Owner>{owner}</Owner>{list}</Policy>").into();
            let acl = Response { status: 200, headers: Default::default(), body };
            assert_eq!(grants_to_others(&acl).unwrap(), counts, "{grantee}");
        }
    }

    #[test]
    fn settings_are_compared_by_what_they_mean() {
        for (a, b) in [
            (
                "<Rule><ID>a</ID><Prefix>x</Prefix></Rule>",
                "<Rule>\n<Filter><And><Prefix>x</Prefix></And></Filter></Rule>",
            ),
            (
                "<Days>1</Days><Filter><Prefix/></Filter><Status>On</Status>",
                "<Status>On</Status><Days>1</Days>",
            ),
            ("<Date>2040-01-01T00:00:00Z</Date>", "<Date>2040-01-01T00:00:00.000Z</Date>"),
            ("<MfaDelete>Disabled</MfaDelete>", ""),
        ] {
            assert_eq!(meaning(a), meaning(b));
        }
        for (a, b) in [
            ("<Rule><Days>30</Days></Rule>", "<Rule><Days>3650</Days></Rule>"),
            ("<Prefix> </Prefix>", "<Prefix/>"),
            ("<MfaDelete>Enabled</MfaDelete>", ""),
            (
                "<CORSRule>a</CORSRule><CORSRule>b</CORSRule>",
                "<CORSRule>b</CORSRule><CORSRule>a</CORSRule>",
            ),
        ] {
            assert_ne!(meaning(a), meaning(b));
        }
    }
}
