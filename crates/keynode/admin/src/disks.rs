//! What a node with several disks tells of each. The other metrics of a disk are those of disk 0.

use keyfall_member::{DiskState, Member};
use keyfall_proto::control::NodeLoad;
use keyfall_proto::standing::Work;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

use crate::Node;

type Reading = fn(&NodeLoad) -> u64;

const READINGS: [(&str, &str, Reading); 5] = [
    ("disk_stored_bytes", "In segment files", |load| load.stored_bytes),
    ("disk_free_bytes", "For new copies", |load| load.free_bytes),
    ("disk_sweep_bytes_per_second", "The recent rate of rewriting", |load| load.sweep_bytes_per_s),
    ("disk_sweep_bytes_left", "Under revoked keys", |load| {
        load.sweeps.iter().map(|(_, sweep)| sweep.bytes_left).sum()
    }),
    ("disk_sweeps_stuck", "Held up by a disk error or a chunk with no good copy", |load| {
        let sweeps = load.sweeps.iter().map(|(_, sweep)| sweep);
        sweeps.filter(|it| it.trouble.is_some() || !it.stuck.is_empty()).count() as u64
    }),
];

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

    pub(crate) fn describe_disks(&self, registry: &mut Registry) {
        if self.disks.get().is_none() {
            return;
        }
        let mut family = |name, help| {
            let family = Family::<Vec<(&str, String)>, Gauge>::default();
            registry.register(name, help, family.clone());
            family
        };
        let up = family("disk_up", "Whether the disk has a lease");
        let trouble =
            family("disk_trouble", "Whether the disk cannot do this work; /readyz says why");
        let readings = READINGS.map(|(name, help, read)| (family(name, help), read));
        for (number, state) in self.disk_states() {
            let disk = ("disk", number.to_string());
            let labels = vec![disk.clone()];
            let has_lease = matches!(&state, DiskState::Running(member) if member.has_lease());
            up.get_or_create(&labels).set(has_lease.into());
            let DiskState::Running(member) = state else { continue };
            let troubles = member.troubles();
            for work in Work::ALL {
                let labels = vec![disk.clone(), ("work", work.name().into())];
                trouble.get_or_create(&labels).set(troubles.contains_key(&work).into());
            }
            member.update_load(|load| {
                for (family, read) in &readings {
                    family.get_or_create(&labels).set(read(load).try_into().unwrap_or(i64::MAX));
                }
            });
        }
    }
}

fn trouble_of(member: &Member) -> Option<String> {
    let trouble =
        member.troubles().pop_first().map(|(work, why)| format!("{}: {why}", work.name()));
    trouble.or_else(|| (!member.has_lease()).then(|| "no lease".into()))
}
