//! The little XML that S3 needs.

use roxmltree::{Document, Node};

use crate::{Error, Response};

/// An XML element, without its attributes.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Element {
    pub name: String,
    /// Empty if it has children.
    pub text: String,
    pub children: Vec<Self>,
}

impl Response {
    pub fn root(&self) -> Result<Element, Error> {
        parse(self, |root| Ok(tree(root)))
    }
}

fn tree(node: Node) -> Element {
    let children: Vec<_> = node.children().filter(Node::is_element).map(tree).collect();
    let text = node.text().filter(|_| children.is_empty()).unwrap_or_default();
    Element { name: node.tag_name().name().into(), text: text.into(), children }
}

/// Parses a successful answer. Copies and completions may report an error inside a 200.
pub(crate) fn parse<T>(
    response: &Response,
    read: impl FnOnce(Node) -> Result<T, Error>,
) -> Result<T, Error> {
    let text = String::from_utf8_lossy(&response.body);
    let document =
        Document::parse(text.trim_start()).map_err(|error| Error::BadAnswer(error.to_string()))?;
    match document.root_element() {
        root if root.has_tag_name("Error") => Err(refusal(response.status, &response.body)),
        root => read(root),
    }
}

pub(crate) fn refusal(status: u16, body: &[u8]) -> Error {
    let text = String::from_utf8_lossy(body);
    let document = Document::parse(text.trim_start()).ok();
    let field = |name| {
        document.as_ref().and_then(|doc| optional(doc.root_element(), name)).unwrap_or_default()
    };
    Error::Refused { status, code: field("Code"), message: field("Message") }
}

pub(crate) fn optional(node: Node, name: &str) -> Option<String> {
    node.children().find(|child| child.has_tag_name(name))?.text().map(str::to_owned)
}

pub(crate) fn required(node: Node, name: &str) -> Result<String, Error> {
    optional(node, name)
        .ok_or_else(|| Error::BadAnswer(format!("<{}> has no <{name}>", node.tag_name().name())))
}

pub(crate) fn is_true(node: Node, name: &str) -> bool {
    optional(node, name).is_some_and(|text| text == "true")
}

/// An XML element with this text.
pub fn element(name: &str, text: &str) -> String {
    format!(
        "<{name}>{}</{name}>",
        text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;")
    )
}
