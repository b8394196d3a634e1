//! The HTTP port: probes for an orchestrator, Prometheus metrics and the status page.
//!
//! Invariant: no route changes anything, and only the two probes work without the password of a user.
//! The other routes show what `INFO` and `NODES` show, so every role may read them.

mod metrics;

pub use metrics::MetricSet;

use crate::access::WRONG_PASSWORD_DELAY;
use crate::connection::secure_socket;
use crate::listener::accept_socket;
use crate::node_commands::format_nodes_as_json;
use crate::server::Server;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use hyper::body::Incoming;
use hyper::header::{self, HeaderMap, HeaderValue};
use hyper::server::conn::http1;
use hyper::{Method, Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;
use vecgraft_forwarding::RouterStatus;

/// Enough for probes and scrapers, and well within the descriptors reserved from clients.
const MAX_CONNECTION_COUNT: usize = 256;
/// A request is only a path and a few headers.
const MAX_REQUEST_BYTES: usize = 16 << 10;
/// Each connection carries one request, and must finish within this time.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(5);
const PLAIN_TEXT: &str = "text/plain; charset=utf-8";
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; connect-src 'self'; style-src 'unsafe-inline'; img-src data:";

/// The pages that differ between a node and a router.
pub trait StatusPages: Send + Sync + 'static {
    /// Says why the process should get no clients, if so.
    fn check_readiness(&self) -> Result<(), String>;
    fn format_nodes(&self) -> String;
    fn list_routers(&self) -> Vec<RouterStatus>;
    /// Adds those that nodes and routers do not share.
    fn add_metrics(&self, metrics: &mut MetricSet);
}

impl StatusPages for Server {
    fn check_readiness(&self) -> Result<(), String> {
        self.check_own_readiness()
    }

    fn format_nodes(&self) -> String {
        format_nodes_as_json(self)
    }

    fn list_routers(&self) -> Vec<RouterStatus> {
        self.forwarding.polling_routers.list_routers()
    }

    fn add_metrics(&self, metrics: &mut MetricSet) {
        metrics::add_node_metrics(metrics, self);
    }
}

pub async fn serve_http<B>(server: Arc<Server<B>>, listener: TcpListener)
where
    Server<B>: StatusPages,
{
    let mut tasks = VecDeque::<JoinHandle<()>>::new();
    loop {
        let (stream, address) = accept_socket(&listener).await;
        tasks.retain(|task| !task.is_finished());
        // The oldest connection is closed, so that silent ones cannot delay a probe.
        if tasks.len() == MAX_CONNECTION_COUNT
            && let Some(oldest_task) = tasks.pop_front()
        {
            oldest_task.abort();
            drop(oldest_task.await);
        }
        let connection =
            tokio::time::timeout(CONNECTION_TIMEOUT, serve_connection(server.clone(), stream));
        tasks.push_back(tokio::spawn(async move {
            if let Ok(Err(error)) = connection.await {
                tracing::debug!(%address, %error, "an HTTP connection failed");
            }
        }));
    }
}

async fn serve_connection<B>(server: Arc<Server<B>>, stream: TcpStream) -> anyhow::Result<()>
where
    Server<B>: StatusPages,
{
    let socket = TokioIo::new(secure_socket(stream, server.settings.access.tls.as_ref()).await?);
    let service = hyper::service::service_fn(|request| {
        let response = route_request(&server, &request);
        let is_wrong_password = response.status() == StatusCode::UNAUTHORIZED
            && request.headers().contains_key(header::AUTHORIZATION);
        async move {
            if is_wrong_password {
                tokio::time::sleep(WRONG_PASSWORD_DELAY).await;
            }
            Ok::<_, Infallible>(response)
        }
    });
    let mut builder = http1::Builder::new();
    builder
        .keep_alive(false)
        .half_close(true)
        .max_buf_size(MAX_REQUEST_BYTES);
    Ok(builder.serve_connection(socket, service).await?)
}

fn route_request<B>(server: &Server<B>, request: &Request<Incoming>) -> Response<String>
where
    Server<B>: StatusPages,
{
    let respond_ok = |content_type, body: &str| build_response(StatusCode::OK, content_type, body);
    match request.uri().path() {
        _ if ![Method::GET, Method::HEAD].contains(request.method()) => build_response(
            StatusCode::METHOD_NOT_ALLOWED,
            PLAIN_TEXT,
            "expected GET or HEAD\n",
        ),
        "/health" => respond_ok(PLAIN_TEXT, "ok\n"),
        "/ready" => match server.check_readiness() {
            Ok(()) => respond_ok(PLAIN_TEXT, "ready\n"),
            Err(reason) => build_response(
                StatusCode::SERVICE_UNAVAILABLE,
                PLAIN_TEXT,
                &format!("not ready: {reason}\n"),
            ),
        },
        _ if !is_authorized(server, request.headers()) => {
            let mut response = build_response(
                StatusCode::UNAUTHORIZED,
                PLAIN_TEXT,
                "the password is required\n",
            );
            let challenge = HeaderValue::from_static("Basic realm=\"vecgraft\", charset=\"UTF-8\"");
            response
                .headers_mut()
                .insert(header::WWW_AUTHENTICATE, challenge);
            response
        }
        "/" => respond_ok("text/html; charset=utf-8", include_str!("status.html")),
        "/status.js" => respond_ok("text/javascript; charset=utf-8", include_str!("status.js")),
        "/nodes" => respond_ok("application/json", &server.format_nodes()),
        "/routers" => {
            let routers = serde_json::to_string(&server.list_routers());
            respond_ok(
                "application/json",
                &routers.expect("RouterStatus is valid JSON"),
            )
        }
        "/metrics" => {
            let mut metrics = MetricSet::default();
            metrics::add_process_metrics(&mut metrics, server, server.check_readiness().is_ok());
            server.add_metrics(&mut metrics);
            respond_ok(
                "text/plain; version=0.0.4; charset=utf-8",
                &metrics.encode_text(),
            )
        }
        _ => build_response(
            StatusCode::NOT_FOUND,
            PLAIN_TEXT,
            "expected /, /health, /ready, /metrics, /nodes or /routers\n",
        ),
    }
}

fn is_authorized<B>(server: &Server<B>, headers: &HeaderMap) -> bool {
    let access = &server.settings.access;
    !access.requires_password()
        || extract_password(headers)
            .is_some_and(|password| access.find_user(None, &password).is_some())
}

/// Accepts a bearer token, or basic authentication with any user name.
fn extract_password(headers: &HeaderMap) -> Option<Vec<u8>> {
    let (scheme, value) = headers
        .get(header::AUTHORIZATION)?
        .to_str()
        .ok()?
        .split_once(' ')?;
    match scheme.to_ascii_lowercase().as_str() {
        "bearer" => Some(value.into()),
        "basic" => {
            let mut credentials = BASE64_STANDARD.decode(value).ok()?;
            let separator_index = credentials.iter().position(|&byte| byte == b':')?;
            Some(credentials.split_off(separator_index + 1))
        }
        _ => None,
    }
}

fn build_response(status: StatusCode, content_type: &'static str, body: &str) -> Response<String> {
    Response::builder()
        .status(status)
        .header(header::CONTENT_TYPE, content_type)
        .header(header::CACHE_CONTROL, "no-store")
        .header(header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)
        .header(header::X_CONTENT_TYPE_OPTIONS, "nosniff")
        .body(body.to_owned())
        .expect("the headers are constants")
}
