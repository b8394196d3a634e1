//! Starts the process's listeners and threads, and stops them in order.

use crate::access::reload_credentials;
use crate::admission::{Admission, ClientWork, ReadPool, sample_load};
use crate::advertised_address::resolve_advertised_address;
use crate::backend::Backend;
use crate::clients::ClientRegistry;
use crate::event_loop::EventLoop;
use crate::forwarding::{Forwarding, maintain_peers, measure_spare_loops, watch_disk_stalls};
use crate::listener::{accept_connections, bind_listener};
use crate::log_output::{create_log_writer, flush_log_output};
use crate::memory_limits::watch_resident_memory;
use crate::metrics::CommandKind;
use crate::options::{LogFormat, ProcessOptions, RouterOptions};
use crate::router::{Router, publish_status, start_router_tasks};
use crate::server::Server;
use crate::settings::Settings;
use crate::slow_log::SlowLog;
use crate::write_order::{AcceptOrder, RecentWrites};
use crate::{ServerOptions, balancer, http, sentinel};
use anyhow::Context;
use futures_util::FutureExt;
use std::io::IsTerminal;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tokio::runtime::Handle;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{sleep, timeout};
use tracing_subscriber::EnvFilter;
use vecgraft_cluster::Node;
use vecgraft_model::NodeRole;
use vecgraft_threads::roles::READ_POOL;

/// Several elections long. It bounds the handover, and separately leaving the cluster.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(10);
/// For requests in flight. A client that reads no replies cannot delay a shutdown for longer.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);
/// The most that polling adds to a shutdown.
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// The period over which the rate of searches is averaged.
const SEARCH_REPORT_INTERVAL: Duration = Duration::from_secs(1);

/// Installs the log subscriber and runs a node until `SIGTERM`, `SIGINT` or `SHUTDOWN`.
pub fn run_server(options: ServerOptions) -> anyhow::Result<()> {
    let resolve_settings = || Settings::resolve_for_node(&options);
    let start = async |settings| start_node(&options, settings).await;
    run_process(&options.process, resolve_settings, start, stop_node)
}

/// Like [`run_server`], for a router.
pub fn run_router(options: RouterOptions) -> anyhow::Result<()> {
    let resolve_settings = || Settings::resolve_for_router(&options.process);
    let start = async |settings| start_router(&options, settings).await;
    let stop = async |server: &Server<_>| {
        drain_clients(server).await;
        Ok(())
    };
    run_process(&options.process, resolve_settings, start, stop)
}

fn run_process<B>(
    options: &ProcessOptions,
    resolve_settings: impl FnOnce() -> anyhow::Result<Settings>,
    start: impl AsyncFnOnce(Settings) -> anyhow::Result<Arc<Server<B>>>,
    stop: impl AsyncFnOnce(&Server<B>) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    install_log_subscriber(options)?;
    let result = resolve_settings().and_then(|settings| {
        let runtime = READ_POOL.create_blocking_runtime(settings.pool_thread_count)?;
        let result = runtime.block_on(serve_until_shutdown(start(settings), stop));
        runtime.shutdown_background();
        result
    });
    flush_log_output();
    result
}

fn install_log_subscriber(options: &ProcessOptions) -> anyhow::Result<()> {
    let filter = EnvFilter::try_new(&options.log_level)
        .with_context(|| format!("invalid --log-level {}", options.log_level))?;
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(create_log_writer()?)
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

async fn serve_until_shutdown<B>(
    start: impl Future<Output = anyhow::Result<Arc<Server<B>>>>,
    stop: impl AsyncFnOnce(&Server<B>) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let server = start.await?;
    tokio::select! {
        _ = terminate.recv() => server.shutdown.cancel(),
        _ = interrupt.recv() => server.shutdown.cancel(),
        () = server.shutdown.cancelled() => {}
    }
    tracing::info!("shutting down");
    stop(&server).await?;
    tracing::info!(
        undrained_client_count = server.clients.get_client_count(),
        "stopped"
    );
    Ok(())
}

async fn start_node(options: &ServerOptions, settings: Settings) -> anyhow::Result<Arc<Server>> {
    let start_backend = async |settings: &Settings, address| {
        let node_config = settings.create_node_config(options, address)?;
        let advertised_address = node_config.address.clone();
        let node = tokio::task::spawn_blocking(|| Node::start(node_config)).await??;
        Ok((node, Some(advertised_address)))
    };
    let server = start_server(&options.process, settings, start_backend).await?;
    let observing_server = server.clone();
    // A later connection has sent nothing while another node was the primary.
    let is_first_call = AtomicBool::new(true);
    server.node.observe_leaderships(move || {
        observing_server.mark_accept_queue();
        if !is_first_call.swap(false, Relaxed) {
            observing_server.won_election_count.fetch_add(1, Relaxed);
        }
    });
    let loaded_server = server.clone();
    (server.node).set_utilization_reader(move || loaded_server.admission.get_load().utilization);
    tokio::spawn(sentinel::publish_events(server.clone()));
    tokio::spawn(watch_resident_memory(server.clone()));
    tokio::spawn(shut_down_at_fatal_error(server.clone()));
    tokio::spawn(report_searches(server.clone(), |server, rate| {
        server.node.set_searches_per_second(rate)
    }));
    tokio::spawn(measure_spare_loops(server.clone()));
    tokio::spawn(watch_disk_stalls(server.clone()));
    if !options.no_forwarding {
        tokio::spawn(maintain_peers(server.clone()));
    }
    Ok(server)
}

async fn start_router(
    options: &RouterOptions,
    settings: Settings,
) -> anyhow::Result<Arc<Server<Router>>> {
    let router = Router::new(
        settings.create_transport(&options.process),
        &options.cluster,
    );
    let server = start_server(&options.process, settings, async |_, _| Ok((router, None))).await?;
    start_router_tasks(server.clone())?;
    // The address only names the router on the status page.
    let bound_address = SocketAddr::new(options.process.bind, server.port);
    let address = resolve_advertised_address(None, bound_address)
        .unwrap_or_else(|_| bound_address.to_string());
    tokio::spawn(report_searches(server.clone(), move |server, rate| {
        publish_status(server, &address, rate)
    }));
    Ok(server)
}

/// `start_backend` gets the bound address, and also returns the advertised one, if any.
async fn start_server<B: Backend>(
    options: &ProcessOptions,
    settings: Settings,
    start_backend: impl AsyncFnOnce(&Settings, SocketAddr) -> anyhow::Result<(B, Option<String>)>,
) -> anyhow::Result<Arc<Server<B>>>
where
    Server<B>: http::StatusPages,
{
    let listener = bind_listener(SocketAddr::new(options.bind, options.port))?;
    let http_address = options
        .http_port
        .map(|port| SocketAddr::new(options.bind, port));
    let http_listener = http_address.map(bind_listener).transpose()?;
    let address = listener.local_addr()?;
    let (node, advertised_address) = start_backend(&settings, address).await?;
    vecgraft_store::set_reply_budget(settings.max_client_memory_bytes);
    let thread_count = settings.thread_count;
    let admission = Arc::new(Admission::new(thread_count));
    let server = Arc::new(Server {
        node,
        port: address.port(),
        start_time: Instant::now(),
        clients: ClientRegistry::new(thread_count, settings.max_client_memory_bytes),
        event_loops: (0..thread_count)
            .map(|_| EventLoop::start())
            .collect::<Result<_, _>>()?,
        sentinel_events: Default::default(),
        demotion: Default::default(),
        write_gate: Default::default(),
        accept_order: AcceptOrder::new(&listener)?,
        recent_writes: RecentWrites::new(Instant::now(), settings.max_client_memory_bytes).into(),
        read_pool: Arc::new(ReadPool::new(
            admission.clone(),
            Handle::current(),
            thread_count,
        )),
        admission,
        forwarding: Forwarding::new(thread_count),
        slow_log: SlowLog::new(options.slowlog_ms),
        won_election_count: Default::default(),
        shutdown: Default::default(),
        settings,
    });
    tokio::spawn(accept_connections(server.clone(), listener));
    tokio::spawn(balancer::balance_connections(server.clone()));
    tokio::spawn(measure_load(server.clone()));
    let (access, clients) = (server.settings.access.clone(), server.clients.clone());
    tokio::spawn(reload_credentials(access, move || {
        clients.drain_removed_users()
    }));
    tokio::spawn(crate::cursors::expire_aggregation_state());
    if let Some(http_listener) = http_listener {
        tracing::info!(address = %http_listener.local_addr()?, "listening for HTTP");
        tokio::spawn(http::serve_http(server.clone(), http_listener));
    }
    tracing::info!(%address, advertised_address, thread_count, version = env!("CARGO_PKG_VERSION"), "listening");
    Ok(server)
}

async fn measure_load<B>(server: Arc<Server<B>>) {
    let read_work = || {
        let loop_times = (server.event_loops.iter())
            .map(|event_loop| event_loop.runtime.metrics().worker_total_busy_duration(0));
        let busy_time = loop_times.sum::<Duration>() + server.read_pool.get_busy_time();
        ClientWork {
            busy_time: busy_time / server.event_loops.len() as u32,
            answered_search_count: server.sum_latencies(CommandKind::Search).get_count(),
        }
    };
    sample_load(&server.admission, read_work).await;
}

/// Passes the rate of searches to `report_rate`, off the request path.
async fn report_searches<B>(server: Arc<Server<B>>, report_rate: impl Fn(&Server<B>, u64)) {
    let mut reported_count = 0;
    loop {
        let start_time = Instant::now();
        sleep(SEARCH_REPORT_INTERVAL).await;
        let count = server.sum_latencies(CommandKind::Search).get_count();
        let rate = (count - reported_count) as f64 / start_time.elapsed().as_secs_f64();
        report_rate(&server, rate as u64);
        reported_count = count;
    }
}

async fn shut_down_at_fatal_error(server: Arc<Server>) {
    server.node.wait_for_fatal_error().await;
    server.shutdown.cancel();
}

async fn stop_node(server: &Server) -> anyhow::Result<()> {
    let status = server.node.get_status();
    if status.role == NodeRole::Primary && status.is_durable {
        let handover = async { timeout(HANDOVER_TIMEOUT, server.node.fail_over(None)).await };
        match server.run_handover(handover).await {
            Ok(Ok(_)) => tracing::info!("handed over leadership"),
            Ok(Err(error)) => tracing::warn!(%error, "cannot hand over leadership"),
            Err(_) => tracing::warn!(timeout = ?HANDOVER_TIMEOUT, "leadership handover timed out"),
        }
    }
    let write_server = &server.forwarding.write_server;
    tokio::join!(drain_clients(server), write_server.close_links());
    if timeout(HANDOVER_TIMEOUT, server.node.shutdown())
        .await
        .is_err()
    {
        tracing::warn!(timeout = ?HANDOVER_TIMEOUT, "leaving the cluster timed out");
    }
    let fatal_error = server.node.wait_for_fatal_error().now_or_never();
    fatal_error.map_or(Ok(()), |message| anyhow::bail!("{message}"))
}

async fn drain_clients<B>(server: &Server<B>) {
    server.clients.close_all();
    let deadline = Instant::now() + DRAIN_TIMEOUT;
    while server.clients.get_client_count() > 0 && Instant::now() < deadline {
        sleep(DRAIN_POLL_INTERVAL).await;
    }
}
