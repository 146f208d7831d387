//! Saving the lists of exposed objects in a folder of evidence.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use anyhow::Result;
use keyfall_evidence::export::list_name;
use keyfall_evidence::exposure::Differs;
use keyfall_proto::certificate::Certificate;
use keyfall_types::Timestamp;

use super::exists;
use crate::client::Api;
use crate::operate::exposure::{self, Args};
use crate::output::Output;

const UNCERTIFIED: &str = "exposure.jsonl";

/// `certificates` has the newest first. Returns what the lists lack.
pub async fn export(
    api: &Api,
    tenant: &str,
    certificates: &[Certificate],
    has_open_job: bool,
    folder: &Path,
    since: Option<Timestamp>,
) -> Result<Vec<String>> {
    let (mut lacks, of) = (Vec::new(), |serial| Args { tenant: tenant.into(), serial, job: None });
    let counted = certificates.iter().filter(|it| it.verified.exposed_versions.is_some());
    let newest = exposure::newest_job(api, tenant).await?;
    // A restore may have lost the certificate of a job that has ended.
    let is_newest_certified =
        !has_open_job && counted.clone().next().map(|it| it.job) == newest.clone().ok();
    match newest {
        Err(why) => lacks.push(format!("There is no {UNCERTIFIED}, since {why}.")),
        Ok(job) if !is_newest_certified => {
            lacks.extend(save(api, &of(None), folder, UNCERTIFIED).await?);
            lacks.push(format!("{UNCERTIFIED} is the list of job {job}, and has no certificate."));
        }
        Ok(_) => {}
    }
    for (nth, certificate) in counted.enumerate() {
        let name = list_name(certificate.serial);
        if nth > 0 && Some(certificate.issued_at) < since {
            lacks.push(format!("{name} is left out, since its job had ended before then."));
            continue;
        }
        // A key node of an older release serves only the newest job's list, and takes no serial.
        let as_newest = nth == 0 && is_newest_certified && certificate.exposure_list.is_none();
        let list = of((!as_newest).then_some(certificate.serial));
        lacks.extend(save(api, &list, folder, &name).await?);
        if folder.join(&name).try_exists()? {
            if certificate.exposure_list.is_none() {
                lacks.push(format!("{name} cannot be checked, since its certificate has no hash."));
            }
            if certificate.leaked_at.is_some() {
                lacks.push(format!(
                    "{name} lacks any version that was deleted or overwritten between the leak and \
                     the revocation. Look for such requests in the access log."
                ));
            }
        }
    }
    Ok(lacks)
}

/// Returns a caveat if the list is gone. A list that differs from its certificate is saved under another name.
async fn save(api: &Api, list: &Args, folder: &Path, name: &str) -> Result<Option<String>> {
    let path = folder.join(name);
    let mut file = File::create_new(&path)?;
    let take = |lines: &str| Ok(file.write_all(lines.as_bytes())?);
    match exists(exposure::write(api, list, Output { json: true }, take).await.map(drop)) {
        Ok(true) => Ok(None),
        Ok(false) => {
            fs::remove_file(&path)?;
            Ok(Some(format!("{name} is left out, since the cluster no longer has it.")))
        }
        Err(error) if error.is::<Differs>() => {
            fs::rename(&path, folder.join(format!("unverified-{name}")))?;
            Ok(Some(format!("unverified-{name} is what the cluster has, but {error}.")))
        }
        Err(error) => Err(error),
    }
}
