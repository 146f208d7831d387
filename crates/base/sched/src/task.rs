//! The one shape of background work: a step, a wait for more, and a pause after a failure.

use std::fmt::Display;

use keyfall_types::Backoff;
use tokio::time::timeout;

use crate::metrics::Tasks;
use crate::{Class, Scheduler};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Next {
    Wait,
    Done,
}

pub trait Task: Send {
    const NAME: &'static str;
    /// Of most of its turns.
    const CLASS: Class;
    const RETRY: Backoff;
    type Error: Display;

    /// Tells it from others of its name.
    fn subject(&self) -> String {
        String::new()
    }

    fn step(&mut self) -> impl Future<Output = Result<Next, Self::Error>> + Send;

    /// Returns once there may be more to do. That also ends the pause after a failure.
    fn wait(&mut self) -> impl Future<Output = ()> + Send;
}

/// A task's line in the metrics.
struct Listing {
    tasks: Tasks,
    labels: [(&'static str, String); 4],
}

impl Listing {
    fn show(&mut self, state: &str) {
        self.tasks.remove(&self.labels);
        state.clone_into(&mut self.labels[3].1);
        self.tasks.get_or_create(&self.labels).set(1);
    }
}

impl Drop for Listing {
    fn drop(&mut self) {
        self.tasks.remove(&self.labels);
    }
}

impl Scheduler {
    /// Lists the task and runs it, until it is done or this is dropped.
    pub fn run<T: Task>(&self, mut task: T) -> impl Future<Output = ()> + Send + use<T> {
        let subject = task.subject();
        let labels =
            [("task", T::NAME), ("of", &subject), ("class", T::CLASS.name()), ("state", "")];
        let labels = labels.map(|(name, value)| (name, value.to_owned()));
        let mut listing = Listing { tasks: self.metrics().tasks.clone(), labels };
        let (mut retry, mut logged) = (T::RETRY, None);
        async move {
            loop {
                listing.show("working");
                match task.step().await.map_err(|error| error.to_string()) {
                    Ok(Next::Done) => return,
                    Ok(Next::Wait) => {
                        (retry, logged) = (T::RETRY, None);
                        listing.show("waiting");
                        task.wait().await;
                    }
                    Err(error) => {
                        if retry.is_at_longest() && logged.as_ref() != Some(&error) {
                            tracing::warn!(
                                task = T::NAME,
                                of = subject,
                                error,
                                "held up; trying again"
                            );
                            logged = Some(error);
                        }
                        listing.show("failing");
                        timeout(retry.next_pause(), task.wait()).await.ok();
                    }
                }
            }
        }
    }
}
