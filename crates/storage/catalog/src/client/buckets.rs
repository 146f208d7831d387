//! Finds the present states of buckets whose homes or copies may have gone back.

use std::collections::BTreeMap;

use keyfall_objects::{
    Answer, BucketName, BucketState, Command, Home, HomeChange, Query, Reply, StatePage,
};
use keyfall_proto::catalog::Span;

use super::{Catalog, CatalogError};

fn answer_in<T: TryFrom<Answer>>(reply: Reply) -> Result<T, CatalogError> {
    let answer = reply.ok().and_then(|answer| answer.try_into().ok());
    answer.ok_or_else(|| CatalogError::Malformed("the answer about a bucket".into()))
}

impl Catalog {
    /// By bucket, the newest among the homes and copies in `spans`, which are within one tenant.
    pub async fn newest_bucket_states(
        &self,
        mut spans: Vec<Span>,
    ) -> Result<BTreeMap<String, BucketState>, CatalogError> {
        let mut newest = BTreeMap::new();
        while let Some(span) = spans.pop() {
            let page: StatePage = answer_in(self.read(Query::BucketStates(span.clone())).await?)?;
            for (bucket, state) in page.states {
                let known = newest.entry(bucket.name).or_insert(state);
                *known = std::cmp::max_by_key(*known, state, |it| it.epoch);
            }
            spans.extend(page.next.map(|start| Span { start, ..span }));
        }
        Ok(newest)
    }

    /// Returns the home's state, which is then no older than `state`.
    pub async fn raise_home(
        &self,
        bucket: &BucketName,
        state: BucketState,
    ) -> Result<BucketState, CatalogError> {
        let reply = self.write(Command::Home(bucket.clone(), HomeChange::Adopt(state))).await?;
        Ok(answer_in::<Home>(reply)?.state)
    }
}
