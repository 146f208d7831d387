//! What a node with several disks tells of each.

use std::collections::BTreeMap;
use std::fmt::{self, Write};

use keyfall_member::{DiskState, Member};
use prometheus_client::encoding::text::encode_registry;
use prometheus_client::registry::Registry;

use crate::Node;
use crate::metrics::{encode_member, gauge};

/// The metrics of several disks, each under its lines of comment. A metric may be described only
/// once, and the library cannot merge registries.
#[derive(Default)]
struct Merged(BTreeMap<String, String>);

impl Merged {
    fn add(&mut self, disk: u8, text: &str) -> fmt::Result {
        let mut comments = String::new();
        for line in text.lines() {
            if line.starts_with("# HELP") {
                comments.clear();
            }
            if line.starts_with('#') {
                writeln!(comments, "{line}")?;
                continue;
            }
            let (name, rest) = line.split_at(line.find(['{', ' ']).ok_or(fmt::Error)?);
            let samples = self.0.entry(comments.clone()).or_default();
            match rest.strip_prefix('{') {
                Some(labels) => writeln!(samples, "{name}{{disk=\"{disk}\",{labels}")?,
                None => writeln!(samples, "{name}{{disk=\"{disk}\"}}{rest}")?,
            }
        }
        Ok(())
    }

    fn into_text(self) -> String {
        self.0.into_iter().flat_map(<[_; 2]>::from).collect()
    }
}

impl Node {
    fn disk_states(&self) -> impl Iterator<Item = (u8, DiskState)> {
        self.disks.get().into_iter().flat_map(|disks| disks.states())
    }

    /// A line for each further disk that cannot do all its work. The node takes clients all the same.
    pub(crate) fn disk_troubles(&self) -> Vec<String> {
        let further = self.disk_states().filter(|(number, _)| *number > 0);
        let lines = further.filter_map(|(number, state)| {
            let cause = match state {
                DiskState::Starting => "starting".into(),
                DiskState::Failed(cause) => cause,
                DiskState::Running(member) => trouble_of(&member)?,
            };
            Some(format!("disk {number}: {cause}"))
        });
        lines.collect()
    }

    pub(crate) fn failure_of_first_disk(&self) -> Option<String> {
        match self.disk_states().next()? {
            (_, DiskState::Failed(cause)) => Some(format!("disk 0: {cause}")),
            _ => None,
        }
    }

    /// Each disk has the metrics that a node with one disk has, so the same alerts serve.
    pub(crate) fn encode_disks(&self) -> Result<String, fmt::Error> {
        let mut merged = Merged::default();
        for (number, state) in self.disk_states() {
            let (mut text, mut own) = (String::new(), Registry::with_prefix("keyfall"));
            let has_lease = matches!(&state, DiskState::Running(member) if member.has_lease());
            gauge(&mut own, "disk_up", "Whether the disk has a lease", has_lease);
            encode_registry(&mut text, &own)?;
            if let DiskState::Running(member) = state {
                encode_member(&mut text, &member)?;
            }
            merged.add(number, &text)?;
        }
        Ok(merged.into_text())
    }
}

fn trouble_of(member: &Member) -> Option<String> {
    let trouble =
        member.troubles().pop_first().map(|(work, why)| format!("{}: {why}", work.name()));
    trouble.or_else(|| (!member.has_lease()).then(|| "no lease".into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_metric_is_described_once_and_each_sample_names_its_disk() {
        let mut merged = Merged::default();
        merged
            .add(0, "# HELP a A.\n# TYPE a gauge\na 1\n# HELP b B.\nb{work=\"x y\"} 2\n")
            .unwrap();
        merged.add(1, "# HELP a A.\n# TYPE a gauge\na 3\n").unwrap();
        assert_eq!(
            merged.into_text(),
            "# HELP a A.\n# TYPE a gauge\na{disk=\"0\"} 1\na{disk=\"1\"} 3\n\
             # HELP b B.\nb{disk=\"0\",work=\"x y\"} 2\n"
        );
    }
}
