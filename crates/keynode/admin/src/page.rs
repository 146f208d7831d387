//! The status page's files, built into the binary. They hold no data: that comes from the API.

use axum::Router;
use axum::http::{HeaderValue, header};
use axum::response::Response;
use axum::routing::get;

const SCRIPT: &str = "text/javascript; charset=utf-8";
const FILES: [(&str, &str, &str); 12] = [
    ("/", "text/html; charset=utf-8", include_str!("../page/index.html")),
    ("/page/style.css", "text/css; charset=utf-8", include_str!("../page/style.css")),
    ("/page/main.js", SCRIPT, include_str!("../page/main.js")),
    ("/page/views.js", SCRIPT, include_str!("../page/views.js")),
    ("/page/nodes.js", SCRIPT, include_str!("../page/nodes.js")),
    ("/page/timeline.js", SCRIPT, include_str!("../page/timeline.js")),
    ("/page/reads.js", SCRIPT, include_str!("../page/reads.js")),
    ("/page/hashes.js", SCRIPT, include_str!("../page/hashes.js")),
    ("/page/chart.js", SCRIPT, include_str!("../page/chart.js")),
    ("/page/chosen.js", SCRIPT, include_str!("../page/chosen.js")),
    ("/page/dom.js", SCRIPT, include_str!("../page/dom.js")),
    ("/openapi.yaml", "application/yaml", include_str!("../openapi.yaml")),
];

/// Inline styles are for the printable certificate, which is one file.
const CONTENT_POLICY: &str = "default-src 'self'; style-src 'self' 'unsafe-inline'; img-src data:; \
                              base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

pub(crate) fn routes() -> Router {
    FILES.into_iter().fold(Router::new(), |router, (path, kind, content)| {
        router.route(path, get(([(header::CONTENT_TYPE, kind)], content)))
    })
}

/// Answers may hold credentials or users' text, so browsers must neither keep nor reinterpret them.
pub(crate) async fn add_safety_headers(mut response: Response) -> Response {
    for (name, value) in [
        (header::CONTENT_SECURITY_POLICY, CONTENT_POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CACHE_CONTROL, "no-store"),
    ] {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}
