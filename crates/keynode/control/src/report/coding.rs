//! Whether the cluster can store chunks in the code of its settings.

use keyfall_proto::operator::{Blocker, CodingStatus};

use super::Reporter;
use crate::planner::{self, Shortage};

impl Reporter {
    pub(super) fn coding(&self) -> CodingStatus {
        let view = &self.state.view;
        CodingStatus {
            code: view.settings.code,
            in_use: view.write_code(),
            chunks_coded: self.live_loads().map(|load| load.chunks_coded).sum(),
            chunks_fell_back: self.live_loads().map(|load| load.chunks_fell_back).sum(),
        }
    }

    pub(super) fn too_small_for_code(&self) -> Option<Blocker> {
        let view = &self.state.view;
        let code = view.settings.code;
        let (seats, per_zone) = (code.seats(), code.seats_per_zone());
        let need = match planner::shortage(&self.state, code)? {
            Shortage::Nodes { needed } => format!("{needed} storage nodes"),
            Shortage::Zones => {
                format!("{} zones of at least {per_zone} storage node(s)", seats / per_zone)
            }
        };
        let effect = match view.write_code() == code {
            true => "The loss of one more node or zone can hold up repair and jobs",
            false => "New chunks get three copies",
        };
        let advice = format!(
            "The cluster is too small for the code {code}, which needs {need}. {effect}. Add nodes \
             with `keyfall node add`, or run `keyfall settings set code=copies`."
        );
        Some(Blocker::new("too-small-for-code", advice))
    }
}
