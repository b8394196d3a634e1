//! A role's niceness does not depend on the thread that asks for it.

use std::sync::mpsc;
use vecgraft_threads::{ThreadRole, roles};

fn get_niceness() -> i32 {
    rustix::process::getpriority_process(Some(rustix::thread::gettid())).unwrap()
}

fn compute_background_niceness(normal_niceness: i32) -> i32 {
    let is_small = vecgraft_threads::get_core_count() < 8;
    (normal_niceness + if is_small { 10 } else { 5 }).min(19)
}

fn run_as<T: Send>(role: ThreadRole, run: impl FnOnce() -> T + Send) -> T {
    std::thread::scope(|scope| role.spawn_scoped(scope, run).unwrap().join().unwrap())
}

#[test]
fn create_normal_threads_pools_and_runtimes_for_a_background_thread() {
    let normal_niceness = get_niceness();
    run_as(roles::TRANSFER_FETCH, || {
        assert_eq!(get_niceness(), compute_background_niceness(normal_niceness));
        assert_eq!(run_as(roles::VECTOR_FLUSHER, get_niceness), normal_niceness);
        let pool = roles::TRAINING.create_pool().unwrap();
        assert_eq!(pool.install(get_niceness), normal_niceness);

        let runtime = roles::CONSENSUS.start_runtime().unwrap();
        let (sender, receiver) = mpsc::channel();
        runtime.spawn(async move { sender.send(get_niceness()) });
        assert_eq!(receiver.recv().unwrap(), normal_niceness);
    });
}

#[test]
fn inherit_the_background_priority_and_apply_it_only_once() {
    let normal_niceness = get_niceness();
    assert_eq!(run_as(roles::INDEX_BUILD, get_niceness), normal_niceness);
    run_as(roles::TRANSFER_SERVE, || {
        roles::TRANSFER_DONOR.assign_to_current_thread();
        roles::TRANSFER_DONOR.assign_to_current_thread();
        let expected = compute_background_niceness(normal_niceness);
        assert_eq!(get_niceness(), expected);
        assert_eq!(run_as(roles::TRANSFER_FETCH, get_niceness), expected);
        run_as(roles::INDEX_BUILD, || {
            assert_eq!(get_niceness(), expected);
            assert_eq!(run_as(roles::DROP, get_niceness), normal_niceness);
        });
    });
}
