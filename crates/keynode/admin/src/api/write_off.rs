//! Writing off lost chunks. Both routes are for admins alone.

use axum::Json;
use axum::extract::Path;
use keyfall_proto::write_off::{WriteOff, WriteOffReport};

use super::bodies::{ApiError, ChunksToWriteOff, ErrorCode};
use super::caller::Caller;
use super::error::Answer;

pub async fn dry_run(caller: Caller, Path(tenant): Path<String>) -> Answer<WriteOffReport> {
    caller.control(WriteOff { order: caller.order(), tenant, chunks: None }).await
}

pub async fn order(
    caller: Caller,
    Path(tenant): Path<String>,
    Json(ChunksToWriteOff { chunks }): Json<ChunksToWriteOff>,
) -> Answer<WriteOffReport> {
    let chunks: Result<_, _> = chunks.iter().map(|id| id.parse()).collect();
    let why = "a chunk's id is 32 hexadecimal digits";
    let chunks = Some(chunks.map_err(|_| ApiError::new(ErrorCode::Invalid, why))?);
    caller.control(WriteOff { order: caller.order(), tenant, chunks }).await
}
