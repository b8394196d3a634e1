//! Starts the process's listeners and threads, and stops them in order.

use crate::admission::{Admission, count_pool_threads, measure_load};
use crate::backend::Backend;
use crate::clients::{ClientRegistry, DrainStage};
use crate::event_loop::EventLoop;
use crate::listener::{accept_connections, bind_listener};
use crate::memory_limits::watch_resident_memory;
use crate::metrics::CommandKind;
use crate::options::{CommonOptions, LogFormat};
use crate::peers::start_peer_service;
use crate::router::{Router, track_nodes};
use crate::server::Server;
use crate::settings::Settings;
use crate::slow_log::SlowLog;
use crate::{RouterOptions, ServerOptions, balancer, http, sentinel};
use anyhow::Context;
use std::io::IsTerminal;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tracing_subscriber::EnvFilter;
use vecgraft_cluster::Node;
use vecgraft_forwarding::{Forwarder, LinkPolicy};
use vecgraft_model::NodeRole;
use vecgraft_threads::roles::READ_POOL;

/// Several elections long. It bounds the handover, and separately leaving the cluster.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(10);
/// A connection without a request for this long is unlikely to send one just as it is closed.
const IDLE_DELAY: Duration = Duration::from_millis(250);
/// For the requests that have arrived. A client that never stops sending is cut off then.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(5);
/// For the requests in flight after that. A client that reads no replies delays no longer.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(5);
/// The most that polling adds to a shutdown.
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// The period over which the rate of searches is averaged.
const SEARCH_REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// The longest that a cursor's memory outlives its `MAXIDLE` time.
const CURSOR_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// Installs the log subscriber and runs a node until `SIGTERM`, `SIGINT` or `SHUTDOWN`.
pub fn run_server(options: ServerOptions) -> anyhow::Result<()> {
    install_log_subscriber(&options.common)?;
    let settings = Settings::resolve(&options)?;
    run_process(&options.common, settings, async |settings, address| {
        let node_config = settings.create_node_config(&options, address)?;
        let node = tokio::task::spawn_blocking(|| Node::start(node_config)).await??;
        Ok(Backend::Node(node))
    })
}

/// The same for a router.
pub fn run_router(options: RouterOptions) -> anyhow::Result<()> {
    install_log_subscriber(&options.common)?;
    let settings = Settings::resolve_for_router(&options.common)?;
    run_process(&options.common, settings, async |settings, address| {
        let transport = settings.create_transport();
        Ok(Backend::Router(Router::start(
            address.to_string(),
            transport,
            options.cluster,
        )))
    })
}

fn run_process(
    options: &CommonOptions,
    settings: Settings,
    start_backend: impl AsyncFnOnce(&Settings, SocketAddr) -> anyhow::Result<Backend>,
) -> anyhow::Result<()> {
    let runtime = READ_POOL.create_blocking_runtime(count_pool_threads(settings.thread_count))?;
    let result = runtime.block_on(serve_until_shutdown(start_server(
        options,
        settings,
        start_backend,
    )));
    runtime.shutdown_background();
    result
}

fn install_log_subscriber(options: &CommonOptions) -> anyhow::Result<()> {
    let filter = EnvFilter::try_new(&options.log_level)
        .with_context(|| format!("invalid --log-level {}", options.log_level))?;
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(std::io::stderr)
        // Reporting a failed write would panic when standard error is closed or its disk is full.
        .log_internal_errors(false);
    let result = match options.log_format {
        LogFormat::Text => builder
            .with_ansi(std::io::stderr().is_terminal())
            .try_init(),
        LogFormat::Json => builder.json().flatten_event(true).try_init(),
    };
    result.map_err(anyhow::Error::from_boxed)
}

async fn serve_until_shutdown(
    start: impl Future<Output = anyhow::Result<(Arc<Server>, JoinHandle<()>)>>,
) -> anyhow::Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let (server, acceptor) = start.await?;
    tokio::select! {
        _ = terminate.recv() => server.shutdown.cancel(),
        _ = interrupt.recv() => server.shutdown.cancel(),
        () = server.shutdown.cancelled() => {}
    }
    stop_server(&server, acceptor).await;
    Ok(())
}

async fn start_server(
    options: &CommonOptions,
    settings: Settings,
    start_backend: impl AsyncFnOnce(&Settings, SocketAddr) -> anyhow::Result<Backend>,
) -> anyhow::Result<(Arc<Server>, JoinHandle<()>)> {
    let listener = bind_listener(SocketAddr::new(options.bind, options.port))?;
    let http_address = options
        .http_port
        .map(|port| SocketAddr::new(options.bind, port));
    let http_listener = http_address.map(bind_listener).transpose()?;
    let address = listener.local_addr()?;
    let node = start_backend(&settings, address).await?;
    vecgraft_store::set_reply_budget(settings.max_client_memory_bytes);
    let thread_count = settings.thread_count;
    let event_loops = (0..thread_count).map(|_| EventLoop::start());
    let event_loops = event_loops.collect::<Result<Vec<_>, _>>()?;
    let runtimes = Vec::from_iter(
        event_loops
            .iter()
            .map(|event_loop| event_loop.runtime.clone()),
    );
    let link_policy = match node {
        Backend::Node(_) => LinkPolicy::OnDemand,
        Backend::Router(_) => LinkPolicy::Eager,
    };
    let transport = Arc::new(settings.create_transport());
    let server = Arc::new(Server {
        node,
        forwarder: Arc::new(Forwarder::new(transport, link_policy, runtimes.clone())),
        forwarding: Default::default(),
        peer_server: OnceLock::new(),
        port: address.port(),
        start_time: Instant::now(),
        clients: ClientRegistry::new(thread_count, settings.max_client_memory_bytes),
        event_loops,
        sentinel_events: Default::default(),
        demotion: Default::default(),
        slow_log: SlowLog::new(options.slowlog_ms),
        admission: Admission::new(thread_count),
        control_runtime: tokio::runtime::Handle::current(),
        shutdown: Default::default(),
        settings,
    });
    match &server.node {
        Backend::Node(node) => {
            start_peer_service(server.clone(), node.clone(), runtimes);
            tokio::spawn(watch_resident_memory(node.clone()));
            tokio::spawn(free_idle_cursors());
        }
        Backend::Router(router) => drop(tokio::spawn(track_nodes(server.clone(), router.clone()))),
    }
    let acceptor = tokio::spawn(accept_connections(server.clone(), listener));
    tokio::spawn(balancer::balance_connections(server.clone()));
    tokio::spawn(sentinel::publish_events(server.clone()));
    tokio::spawn(measure_load(server.clone()));
    tokio::spawn(report_searches(server.clone()));
    if let Some(http_listener) = http_listener {
        tracing::info!(address = %http_listener.local_addr()?, "listening for HTTP");
        tokio::spawn(http::serve_http(server.clone(), http_listener));
    }
    let advertised_address = server.node.get_status().address;
    tracing::info!(%address, advertised_address, thread_count, version = env!("CARGO_PKG_VERSION"), "listening");
    Ok((server, acceptor))
}

/// Passes the rate of searches to the node, off the request path.
async fn report_searches(server: Arc<Server>) {
    let mut reported_count = 0;
    loop {
        let start_time = Instant::now();
        sleep(SEARCH_REPORT_INTERVAL).await;
        let count = server.sum_latencies(CommandKind::Search).get_count();
        let rate = (count - reported_count) as f64 / start_time.elapsed().as_secs_f64();
        server.node.set_searches_per_second(rate as u64);
        reported_count = count;
    }
}

/// `acceptor` is the task that owns the listener.
async fn stop_server(server: &Server, acceptor: JoinHandle<()>) {
    tracing::info!("shutting down");
    let status = server.node.get_status();
    let node = server.node.get_local_node().ok();
    if let Some(node) = node.filter(|_| status.role == NodeRole::Primary && status.is_durable) {
        match timeout(HANDOVER_TIMEOUT, node.fail_over(None)).await {
            Ok(Ok(_)) => tracing::info!("handed over leadership"),
            Ok(Err(error)) => tracing::warn!(%error, "cannot hand over leadership"),
            Err(_) => tracing::warn!(timeout = ?HANDOVER_TIMEOUT, "leadership handover timed out"),
        }
    }
    // The kernel then refuses new connections, before their clients have sent anything.
    acceptor.abort();
    server.clients.begin_drain_stage(DrainStage::AfterReply);
    wait_for_requests(server, IDLE_DELAY).await;
    server.clients.begin_drain_stage(DrainStage::WhenIdle);
    wait_for_requests(server, DRAIN_TIMEOUT).await;
    server.clients.close_all();
    wait_for_requests(server, CLOSE_TIMEOUT).await;
    if let Some(node) = node
        && timeout(HANDOVER_TIMEOUT, node.shutdown()).await.is_err()
    {
        tracing::warn!(timeout = ?HANDOVER_TIMEOUT, "leaving the cluster timed out");
    }
    tracing::info!(
        undrained_client_count = server.clients.get_client_count(),
        "stopped"
    );
}

/// Returns once no client is connected and no request of a peer runs, or after `max_wait`.
async fn wait_for_requests(server: &Server, max_wait: Duration) {
    let deadline = Instant::now() + max_wait;
    while (server.clients.get_client_count() > 0 || server.has_unfinished_peer_requests())
        && Instant::now() < deadline
    {
        sleep(DRAIN_POLL_INTERVAL).await;
    }
}

async fn free_idle_cursors() {
    loop {
        sleep(CURSOR_CHECK_INTERVAL).await;
        vecgraft_store::remove_idle_cursors();
    }
}
