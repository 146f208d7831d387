//! A bounded pool of threads for work that blocks.

use std::io;

use tokio::runtime::{Builder, Handle, Runtime};

/// Threads that start on need and end when idle: the blocking pool of an otherwise unused runtime.
pub struct Threads(Option<Runtime>);

impl Threads {
    pub fn new(name: &str, limit: usize, on_start: fn()) -> io::Result<Self> {
        let mut builder = Builder::new_current_thread();
        let disk = crate::numbers::assigned();
        builder.thread_name(name).max_blocking_threads(limit).on_thread_start(move || {
            disk.into_iter().for_each(crate::work_for_disk);
            on_start();
        });
        Ok(Self(Some(builder.build()?)))
    }

    /// For `spawn_blocking` alone. A task that is spawned on it, or from its threads, never runs.
    pub fn handle(&self) -> &Handle {
        self.0.as_ref().expect("only a drop takes the runtime").handle()
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}
