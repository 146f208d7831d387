//! The node's sealing key, as its Raft log takes it.

use std::sync::Arc;

use keyfall_crypto::SealingKey;
use keyfall_raft::LogKey;

struct ForLog(Arc<SealingKey>);

impl LogKey for ForLog {
    fn seal(&self, salt: u64, offset: u64, bytes: &mut Vec<u8>, from: usize) {
        self.0.seal_block(salt, offset, bytes, from);
    }

    fn open(&self, salt: u64, offset: u64, bytes: &mut Vec<u8>) -> bool {
        self.0.open_block(salt, offset, bytes).is_ok()
    }
}

pub fn log_key(key: Arc<SealingKey>) -> Arc<dyn LogKey> {
    Arc::new(ForLog(key))
}
