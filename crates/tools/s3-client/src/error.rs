use std::time::Duration;

/// Why a request failed.
#[derive(Debug, Clone, thiserror::Error)]
pub enum Error {
    /// The endpoint or the request is malformed. Nothing was sent.
    #[error("{0}")]
    Invalid(String),
    /// No byte of the request was sent.
    #[error("cannot reach {endpoint}: {cause}")]
    Unreachable { endpoint: String, cause: String },
    #[error("the connection broke: {0}")]
    Broken(String),
    #[error("no full answer within {0:?}")]
    TimedOut(Duration),
    /// The server's own error. `code` is empty in the answer to a HEAD.
    #[error("{status} {code}: {message}")]
    Refused { status: u16, code: String, message: String },
    #[error("the answer is not valid S3: {0}")]
    BadAnswer(String),
    #[error("no byte moved for {0:?}")]
    Stalled(Duration),
}

impl Error {
    /// The HTTP status, if the server answered with an error.
    pub fn status(&self) -> Option<u16> {
        match self {
            Self::Refused { status, .. } => Some(*status),
            _ => None,
        }
    }

    /// S3's error code, or a word for a failure below S3.
    pub fn code(&self) -> &str {
        match self {
            Self::Invalid(_) => "Invalid",
            Self::Unreachable { .. } => "Unreachable",
            Self::Broken(_) => "Broken",
            Self::TimedOut(_) => "TimedOut",
            Self::Refused { code, .. } => code,
            Self::BadAnswer(_) => "BadAnswer",
            Self::Stalled(_) => "Stalled",
        }
    }

    /// False if the request certainly changed nothing and never will.
    pub fn may_have_applied(&self) -> bool {
        match self {
            Self::Invalid(_) | Self::Unreachable { .. } => false,
            Self::Refused { status, .. } => !(400..500).contains(status),
            Self::Broken(_) | Self::TimedOut(_) | Self::BadAnswer(_) | Self::Stalled(_) => true,
        }
    }
}

impl From<hyper::Error> for Error {
    fn from(error: hyper::Error) -> Self {
        match std::error::Error::source(&error) {
            Some(cause) => Self::Broken(format!("{error}: {cause}")),
            None => Self::Broken(error.to_string()),
        }
    }
}
