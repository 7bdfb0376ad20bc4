//! Errors as clients see them: one JSON form, and a status that says whose fault it is.

use axum::{
    Json,
    http::{HeaderValue, Method, StatusCode, header},
    response::{IntoResponse, Response},
};
use serde_json::json;
use tallyfold_model::{Code, Error, Reason};

/// Every queue that refuses has given out further places by then.
const RETRY_AFTER_S: &str = "1";

pub struct Failure {
    status: StatusCode,
    error: Error,
}

impl Failure {
    pub fn new(code: Code, message: impl Into<String>) -> Self {
        Error::new(code, message).into()
    }

    /// For the cases that HTTP tells apart more finely than the codes do.
    pub fn with_status(status: StatusCode, error: Error) -> Self {
        Self { status, error }
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let status = match error.code {
            Code::BadRequest
            | Code::BadRow
            | Code::BadSql
            | Code::Unsupported
            | Code::BadValue
            | Code::Overflow => StatusCode::BAD_REQUEST,
            Code::Unauthenticated => StatusCode::UNAUTHORIZED,
            Code::Forbidden => StatusCode::FORBIDDEN,
            Code::UnknownTable | Code::UnknownBatch => StatusCode::NOT_FOUND,
            Code::AlreadyExists | Code::Conflict | Code::Cancelled => StatusCode::CONFLICT,
            Code::Expired => StatusCode::GONE,
            Code::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            Code::Overloaded => StatusCode::TOO_MANY_REQUESTS,
            Code::WouldGoBackwards
            | Code::SerializationFailure
            | Code::Unavailable
            | Code::Timeout
            | Code::Disk
            | Code::Corrupt => StatusCode::SERVICE_UNAVAILABLE,
            Code::Internal | Code::InDoubt => StatusCode::INTERNAL_SERVER_ERROR,
        };
        Self { status, error }
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let Error { code, message, reason } = self.error;
        if code == Code::Internal {
            tracing::error!("a request failed: {message}");
        }
        let mut error =
            json!({"code": code.name(), "message": message, "retryable": code.is_retryable()});
        if let Some(reason) = reason.and_then(Reason::name) {
            error["reason"] = reason.into();
        }
        let challenge =
            (code == Code::Unauthenticated).then_some([(header::WWW_AUTHENTICATE, "Bearer")]);
        let pause = (code == Code::Overloaded).then_some([(header::RETRY_AFTER, RETRY_AFTER_S)]);
        (self.status, challenge, pause, Json(json!({"error": error}))).into_response()
    }
}

/// Rewrites what the router or an extractor has refused in words of its own.
pub async fn in_our_form(response: Response, method: &Method, path: &str) -> Response {
    let json = HeaderValue::from_static("application/json");
    let (status, headers) = (response.status(), response.headers());
    if status.is_success() || headers.get(header::CONTENT_TYPE) == Some(&json) {
        return response;
    }
    let (code, message) = match status {
        StatusCode::NOT_FOUND => (Code::BadRequest, format!("there is nothing at {path}")),
        StatusCode::METHOD_NOT_ALLOWED => {
            (Code::BadRequest, format!("{path} does not take {method}"))
        }
        _ => {
            let words = axum::body::to_bytes(response.into_body(), 1 << 16).await;
            let too_large = status == StatusCode::PAYLOAD_TOO_LARGE;
            let code = if too_large { Code::TooLarge } else { Code::BadRequest };
            (code, String::from_utf8_lossy(&words.unwrap_or_default()).into_owned())
        }
    };
    Failure::with_status(status, Error::new(code, message)).into_response()
}
