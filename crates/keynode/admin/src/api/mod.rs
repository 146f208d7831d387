//! The routes under `/v1`, and the token check in front of them.

mod access_log;
mod addenda;
mod administration;
pub mod bodies;
mod caller;
mod endpoints;
mod error;
mod evidence;
mod exposure;
mod incidents;
mod key_nodes;
mod keys;
mod nodes;
mod packed;
mod places;
mod refusals;
mod rights;
mod successors;
mod tenants;
mod usage;
pub mod webhook;
mod withdrawals;
mod write_off;

use std::path::PathBuf;
use std::sync::Arc;

use axum::extract::DefaultBodyLimit;
use axum::routing::{delete, get, post};
use axum::{Router, middleware};

pub(crate) use self::access_log::logged_traffic;
pub(crate) use self::places::Places;
use crate::Node;

const MAX_BODY_BYTES: usize = 1 << 20;

pub(crate) fn routes(node: Arc<Node>, tokens: PathBuf) -> Router {
    Router::new()
        .route("/status", get(nodes::cluster_status))
        .route("/tenants", get(tenants::list).post(tenants::create))
        .route("/tenants/{tenant}", get(tenants::status).delete(tenants::delete))
        .route(
            "/tenants/{tenant}/access-keys",
            get(tenants::access_keys).post(tenants::add_access_key),
        )
        .route("/tenants/{tenant}/access-keys/{access_key}", delete(tenants::revoke_access_key))
        .route("/access-keys/at-risk", get(tenants::access_keys_at_risk))
        .route("/access-keys/rotate", post(successors::rotate))
        .route("/access-keys/successors", post(successors::show))
        .route("/access-keys/overlaps", get(successors::overlaps))
        .route("/access-keys/waive", post(tenants::waive_access_keys))
        .route("/access-keys/confirm", post(tenants::confirm_access_keys))
        .route("/tenants/{tenant}/timeline", get(tenants::timeline))
        .route("/tenants/{tenant}/usage", get(tenants::usage))
        .route("/usage", get(usage::hours))
        .route("/tenants/{tenant}/quota", post(tenants::set_quota))
        .route("/tenants/{tenant}/max-retention", post(tenants::set_max_retention))
        .route("/suspend", post(tenants::suspend))
        .route("/resume", post(tenants::resume))
        .route("/pause-rules", post(tenants::pause_rules))
        .route("/resume-rules", post(tenants::resume_rules))
        .route("/tenants/{tenant}/keys", get(keys::list))
        .route("/tenants/{tenant}/dry-run", get(keys::dry_run))
        .route("/tenants/{tenant}/write-off", get(write_off::dry_run).post(write_off::order))
        .route("/tenants/{tenant}/prune", post(keys::prune))
        .route("/tenants/{tenant}/destroy", post(keys::destroy))
        .route("/tenants/{tenant}/certificate", get(evidence::certificate))
        .route("/tenants/{tenant}/certificate.html", get(evidence::printable_certificate))
        .route("/tenants/{tenant}/addenda", get(addenda::list))
        .route("/destroyed-disks", post(addenda::destroyed_disk))
        .route("/incidents", get(incidents::list).post(incidents::open))
        .route("/incidents/waive", post(incidents::waive))
        .route("/rotate", post(keys::rotate))
        .route("/schedule-rotation", post(keys::schedule_rotation))
        .route("/rekey", post(keys::rekey))
        .route("/schedule-rekey", post(keys::schedule_rekey))
        .route("/revoke", post(keys::revoke))
        .route("/reprotect", post(keys::reprotect))
        .route("/sweep", post(keys::steer))
        .route("/certificates", get(evidence::certificates))
        .route("/audit", get(evidence::audit))
        .route("/audit/newest", get(evidence::newest_audit))
        .route(
            "/tenants/{tenant}/exposure",
            get(exposure::page).with_state(Arc::default()).delete(tenants::drop_list),
        )
        .route("/tenants/{tenant}/access-log", get(access_log::of_tenant))
        .route("/tenants/{tenant}/reads/logged", get(access_log::versions_read))
        .route("/tenants/{tenant}/reads/audited", get(evidence::chunks_read))
        .route("/access-log", get(access_log::of_strangers))
        .route("/evidence/receipts", post(evidence::receipt))
        .route("/audit/verify", post(evidence::verify_audit))
        .route("/s3-endpoints", get(endpoints::list))
        .route("/nodes", get(nodes::list))
        .route("/nodes/abandon", post(nodes::abandon))
        .route("/nodes/withdraw", post(nodes::withdraw))
        .route("/nodes/{node}/change", post(nodes::change))
        .route("/nodes/{node}/skip-recovery", post(nodes::skip_recovery))
        .route("/confirm-clocks", post(administration::confirm_clocks))
        .route("/rebuild-ranges", post(nodes::rebuild_ranges))
        .route("/rotate-root-keys", post(key_nodes::rotate_root_keys))
        .route("/root-keys/{fingerprint}", get(key_nodes::find_root_key))
        .route("/backup", post(key_nodes::back_up_control))
        .route("/backups", get(key_nodes::backups).post(key_nodes::end_backup))
        .route("/keys/{fingerprint}", get(key_nodes::find_key))
        .route("/unused-keys", get(key_nodes::unused_keys))
        .route("/audit/close", post(key_nodes::close_audit))
        .route("/audit/names", get(key_nodes::audit_names))
        .route("/audit/archived", get(key_nodes::archived_chains).post(key_nodes::archive_audit))
        .route("/settings", get(administration::settings).post(administration::change_settings))
        .route("/admin-tokens", get(administration::admins).post(administration::add_admin))
        .route(
            "/admin-tokens/{name}",
            get(administration::admin).delete(administration::remove_admin),
        )
        .route("/webhook", get(webhook::show).post(webhook::set).delete(webhook::remove))
        .route("/webhook/test", post(webhook::test))
        .route("/pki-steps", post(administration::record_pki_step))
        .fallback(error::no_such_route)
        .layer(middleware::from_fn(withdrawals::warn_if_unstored))
        .layer(middleware::from_fn_with_state((node, Arc::new(tokens)), caller::authenticate))
        .layer(middleware::map_response(error::rejections_as_json))
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
}
