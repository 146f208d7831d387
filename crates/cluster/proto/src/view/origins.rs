//! Which groups a code has. Each code numbers its origins in a range of its own, so a chunk's origin
//! names its code even to a restored control that has forgotten the group.

use std::ops::{Range, RangeInclusive};

use keyfall_types::GroupId;

use super::{ClusterView, Code, Group};

impl Code {
    /// The origins that it may have, and all their halves.
    pub const fn group_ids(self) -> Range<GroupId> {
        match self {
            Self::Copies => GroupId(1)..GroupId(300_001),
            Self::ThreePlusThree => GroupId(300_001)..GroupId(400_001),
            Self::FourPlusTwo => GroupId(400_001)..GroupId(500_001),
        }
    }

    pub fn of_group(id: GroupId) -> Self {
        Self::ALL.into_iter().find(|code| code.group_ids().contains(&id)).unwrap_or_default()
    }
}

impl ClusterView {
    pub fn groups_with(&self, code: Code) -> impl DoubleEndedIterator<Item = (GroupId, &Group)> {
        self.groups.range(code.group_ids()).map(|(id, group)| (*id, group))
    }

    /// The numbers of the code's origins, which have no gaps. `None` if it has no groups.
    pub fn origins(&self, code: Code) -> Option<RangeInclusive<u32>> {
        let (first, _) = self.groups_with(code).next()?;
        let (last, _) = self.groups_with(code).next_back()?;
        Some(first.origin().0..=last.origin().0)
    }

    /// The codes that have groups.
    pub fn codes(&self) -> impl Iterator<Item = Code> {
        Code::ALL.into_iter().filter(|code| self.groups_with(*code).next().is_some())
    }

    /// For new large chunks: the setting, once the cluster has been large enough to get its groups.
    pub fn write_code(&self) -> Code {
        self.codes().find(|code| *code == self.settings.code).unwrap_or_default()
    }
}
