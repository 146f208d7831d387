//! The fault run: real `keyfall` processes under load, jobs and faults, judged from outside.
//!
//! Nothing here uses the store's code. It sees a cluster as its users and operators do: through S3,
//! the command line, signals and the data directories.
//!
//! | Module | Job |
//! |---|---|
//! | `record` | Clients that write down every request and answer, as a `history` |
//! | `check` | Whether some order of each key's requests explains their answers |
//! | `cluster` | The nodes of one dev cluster, and the means to hurt them |
//! | `nemesis` | Which fault comes when, and the wait for recovery |
//! | `jobs` | Re-protection after re-protection, with searches of the disks |
//! | `watch` | What no history shows, such as retention, access keys and the deletion of buckets |
//! | `backups` | A backup that is kept through the faults, and a restore from it |
//! | `round` | All of that on one cluster; `campaign` runs many rounds side by side |

mod backups;
pub mod campaign;
pub mod check;
mod cluster;
mod context;
pub mod fault_log;
mod history;
mod jobs;
mod nemesis;
pub mod record;
pub mod report;
pub mod round;
mod watch;
