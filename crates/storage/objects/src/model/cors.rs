//! CORS rules: which web pages a browser may let use a bucket.

use serde::{Deserialize, Serialize};

/// Each origin and each allowed header may have one `*`, which stands for any text.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CorsRule {
    pub id: Option<String>,
    pub origins: Vec<String>,
    pub methods: Vec<String>,
    pub allowed_headers: Vec<String>,
    pub exposed_headers: Vec<String>,
    pub max_age_s: Option<u32>,
}

impl CorsRule {
    pub fn allows(&self, origin: &str, method: &str, headers: &[&str]) -> bool {
        any_matches(&self.origins, origin)
            && self.methods.iter().any(|allowed| allowed == method)
            && headers.iter().all(|header| any_matches(&self.allowed_headers, header))
    }
}

fn any_matches(patterns: &[String], text: &str) -> bool {
    let text = text.to_ascii_lowercase();
    patterns.iter().map(|it| it.to_ascii_lowercase()).any(|pattern| match pattern.split_once('*') {
        Some((start, end)) => text.strip_prefix(start).is_some_and(|rest| rest.ends_with(end)),
        None => pattern == text,
    })
}
