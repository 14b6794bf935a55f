use std::sync::atomic::AtomicUsize;
use std::sync::mpsc;

use futures::FutureExt;
use futures::future::join_all;
use tokio::time::sleep;

use super::*;
use crate::queue::RequestPhase;
use crate::{BlockingClass, SystemPlatform, VirtualPlatform};

const MIB: u64 = 1 << 20;
const MILLISECOND: Duration = Duration::from_millis(1);

fn start_virtual_node() -> Arc<Admission> {
    Admission::new(Runtime::new(VirtualPlatform::new(0)), LoadConfig::new(1), MemoryBudgets::new(0))
}

/// Tenant 0 is heavy, and no other becomes so.
fn start_system_node(core_count: usize) -> Arc<Admission> {
    let runtime = Runtime::new(SystemPlatform::start(core_count).unwrap());
    let admission = Admission::new(
        runtime,
        LoadConfig { core_count, target_load: 200.0 },
        MemoryBudgets::new(0),
    );
    admission.charge_time(RequestKind::Read, 0, Duration::from_secs(1 << 60));
    admission
}

fn issue_ticket(admission: &Arc<Admission>, tenant: u64) -> Arc<Ticket> {
    admission.issue_ticket(tenant, RequestKind::Read, Duration::from_secs(60))
}

/// Sends `count` requests `interval` apart, which hold `queue` for 10 ms. Returns the waits of the
/// granted ones and of the refused ones.
async fn send_requests(
    admission: &Arc<Admission>,
    queue: &Arc<FairQueue>,
    tenant: u64,
    (count, interval): (u32, Duration),
) -> (Vec<Duration>, Vec<Duration>) {
    let requests = (0..count).map(async |index| {
        sleep(index * interval).await;
        let queued_at = admission.runtime.now();
        let permit = issue_ticket(admission, tenant).acquire_permit(queue, 1).await;
        let wait = admission.runtime.now() - queued_at;
        sleep(10 * MILLISECOND).await;
        (permit.is_ok(), wait)
    });
    let results = join_all(requests).await;
    let list_waits = |is_ok| results.iter().filter(|r| r.0 == is_ok).map(|r| r.1).collect();
    (list_waits(true), list_waits(false))
}

#[tokio::test(start_paused = true)]
async fn overload_keeps_goodput_refuses_promptly_and_spares_a_light_tenant() {
    for interval in [5 * MILLISECOND, MILLISECOND] {
        let (admission, queue) = (start_virtual_node(), FairQueue::new("test", 1, 1));
        let count = 5000 / interval.as_millis() as u32;
        let ((mut granted, refused), light) = tokio::join!(
            send_requests(&admission, &queue, 0, (count, interval)),
            send_requests(&admission, &queue, 1, (50, 100 * MILLISECOND)),
        );
        assert!(granted.len() >= 450, "{}", granted.len());
        granted.sort();
        assert!(granted[granted.len() / 2] <= 10 * MILLISECOND, "the newest is not served first");
        assert!(refused.iter().all(|&wait| wait < Duration::from_secs(1)));
        assert!(refused.iter().filter(|wait| wait.is_zero()).count() > refused.len() / 3);
        // These arrived while the queue was standing.
        let standing = &refused[refused.len() / 2..refused.len() * 3 / 4];
        assert!(standing.iter().all(|&wait| wait <= 101 * MILLISECOND));
        assert!(light.1.is_empty() && light.0.iter().all(|&wait| wait <= 20 * MILLISECOND));

        // The queue is no longer standing, so a burst is served in order.
        let (granted, refused) = send_requests(&admission, &queue, 0, (70, Duration::ZERO)).await;
        assert!(granted.is_sorted() && refused.is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn retries_are_allowed_up_to_a_rate() {
    let admission = start_virtual_node();
    assert_eq!((0..2000).filter(|_| admission.allow_retry(0)).count(), 500);
    sleep(10 * MILLISECOND).await;
    assert!(admission.allow_retry(0));
}

#[tokio::test(start_paused = true)]
async fn retries_of_a_long_overload_follow_its_answers_and_spare_other_keys() {
    let admission = start_virtual_node();
    let count_retries_of_one_second = async || {
        let mut retry_count = 0;
        for _ in 0..100 {
            sleep(10 * MILLISECOND).await;
            admission.record_answer(0);
            retry_count += (0..10).filter(|_| admission.allow_retry(0)).count();
        }
        retry_count
    };
    for second in 0..10 {
        let retry_count = count_retries_of_one_second().await;
        assert!(second >= 3 || retry_count >= 490, "{retry_count} in second {second}");
        assert!(second < 5 || (25..=35).contains(&retry_count), "{retry_count} in second {second}");
    }
    assert!(!admission.allow_retry(0) && admission.allow_retry(1));
    sleep(Duration::from_secs(4)).await;
    assert!(count_retries_of_one_second().await >= 500);
}

#[tokio::test(start_paused = true)]
async fn writes_are_limited_only_while_their_tenant_overloads_the_node() {
    let admission = start_virtual_node();
    admission.charge_time(RequestKind::Read, 0, Duration::from_secs(1));
    let count_admitted = |is_bulk| {
        [0, 1].map(|tenant| {
            let ticket = admission.issue_ticket(tenant, RequestKind::Write, Duration::ZERO);
            (0..100).filter(|_| ticket.admit_write(is_bulk).is_ok()).count()
        })
    };
    assert_eq!([false, true].map(count_admitted), [[100, 100], [100, 100]]);
    send_requests(&admission, &admission.read_polls, 0, (400, Duration::ZERO)).await;
    admission.record_refused_read(0);
    // The read load has decayed to 0.47 cores.
    assert_eq!([false, true].map(count_admitted), [[19, 100], [0, 100]]);
    assert_eq!([0, 1].map(|tenant| admission.is_overload_source(tenant)), [true, false]);
    sleep(Duration::from_secs(1)).await;
    assert!(!admission.is_overload_source(0));
    assert_eq!([false, true].map(count_admitted), [[100, 100], [100, 100]]);
}

#[tokio::test(start_paused = true)]
async fn overload_lasts_while_its_queue_tries_the_long_timeout_again() {
    let admission = start_virtual_node();
    let overload = send_requests(&admission, &admission.read_polls, 0, (8000, 2 * MILLISECOND));
    let check_state = async {
        sleep(Duration::from_secs(5)).await;
        for _ in 0..100 {
            assert!(admission.is_refusing_reads());
            sleep(100 * MILLISECOND).await;
        }
    };
    tokio::join!(overload, check_state);
}

#[tokio::test(start_paused = true)]
async fn client_reads_are_limited_fairly_and_only_during_an_overload() {
    let admission = start_virtual_node();
    let admit_reads =
        |tenant| Vec::from_iter((0..100).map_while(|_| admission.admit_client_read(tenant).ok()));
    // A node with idle request threads can afford to forward reads that a peer refuses.
    admit_reads(0).into_iter().for_each(ClientRead::record_refusal);
    assert_eq!(admit_reads(0).len(), 100);

    send_requests(&admission, &admission.read_polls, 0, (400, Duration::ZERO)).await;
    admit_reads(0).into_iter().for_each(ClientRead::record_refusal);
    assert_eq!([0, 1, 2].map(admit_reads).each_ref().map(Vec::len), [16, 8, 4]);
    // Answers raise the limit, and refusals lower it.
    assert_eq!([(); 3].map(|()| admit_reads(0).len()), [17, 18, 18]);
    admit_reads(0).into_iter().for_each(ClientRead::record_refusal);
    assert_eq!(admit_reads(0).len(), 16);
    // The limit grows faster once the request threads have stopped refusing.
    for expected_count in [17, 18, 18, 19, 28] {
        sleep(200 * MILLISECOND).await;
        assert_eq!(admit_reads(0).len(), expected_count);
    }
    sleep(250 * MILLISECOND).await;
    assert_eq!(admit_reads(0).len(), 100);
}

#[tokio::test(start_paused = true)]
async fn limit_refuses_most_of_an_overload_even_if_its_reads_are_slow() {
    let admission = start_virtual_node();
    // The queue serves 400 reads a second, and 4,000 arrive.
    let send_read = async |index: u32| {
        sleep(index / 4 * MILLISECOND).await;
        let Ok(read) = admission.admit_client_read(0) else { return "limit" };
        let ticket = issue_ticket(&admission, 0);
        read.attach_ticket(&ticket);
        let Ok(_permit) = ticket.acquire_permit(&admission.read_polls, 1).await else {
            read.record_refusal();
            return "queue";
        };
        sleep(10 * MILLISECOND).await;
        "answer"
    };
    let outcomes = join_all((0..16_000).map(send_read)).await;
    let count_outcomes = |expected| outcomes[8000..].iter().filter(|&&o| o == expected).count();
    let [answer_count, late_count] = ["answer", "queue"].map(count_outcomes);
    assert!(answer_count >= 760 && late_count <= 300, "{answer_count} answers, {late_count} late");
}

#[tokio::test(start_paused = true)]
async fn backlog_of_many_light_tenants_waits_in_the_queues() {
    let admission = start_virtual_node();
    // The handlers get a tenth of the core, as when forwarding takes the rest.
    admission.charge_time(RequestKind::Read, 0, 100 * MILLISECOND);
    let tickets = Vec::from_iter((0..100).map(|tenant| issue_ticket(&admission, tenant)));
    let forwards = tickets.iter().map(|ticket| ticket.wait_for_forwarding_turn().boxed());
    let handlers = tickets.iter().map(|ticket| ticket.run_handler(async {}).boxed());
    let mut requests = Vec::from_iter(forwards.chain(handlers));
    assert!(requests.iter_mut().all(|request| request.now_or_never().is_none()));
    let queues = [&admission.read_forwards, &admission.read_polls];
    assert_eq!(queues.map(|queue| queue.get_held_amount()), [2 * POLLS_PER_CORE; 2]);

    // No single tenant causes this delay, so none needs a replica.
    sleep(100 * MILLISECOND).await;
    assert_eq!(admission.get_read_delay(99), Duration::ZERO);
    requests.drain(108..197);
    assert_eq!(admission.get_read_delay(99), 100 * MILLISECOND);
    assert!(join_all(requests).await.iter().all(Result::is_ok));
}

/// Returns the tickets of `tenant` that get `byte_count` without waiting.
fn reserve_until_full(
    admission: &Arc<Admission>,
    tenant: u64,
    byte_count: u64,
) -> Vec<Arc<Ticket>> {
    let reserve = || {
        let ticket = issue_ticket(admission, tenant);
        ticket.reserve_miss_memory(byte_count).now_or_never()?.ok()?;
        Some(ticket)
    };
    std::iter::from_fn(reserve).collect()
}

#[tokio::test(start_paused = true)]
async fn busy_tenants_leave_memory_for_a_new_one() {
    let admission = start_virtual_node();
    let tickets = [0, 1, 2, 3, 4].map(|tenant| reserve_until_full(&admission, tenant, 8 * MIB));
    assert_eq!(tickets.each_ref().map(Vec::len), [16, 8, 4, 2, 1]);
    drop(tickets);
    assert_eq!(admission.get_reserved_bytes(), 0);
}

#[tokio::test(start_paused = true)]
async fn queries_that_outgrow_their_memory_finish_within_the_capacity() {
    let admission = start_virtual_node();
    let queries = (0..200).map(async |tenant| {
        let ticket = issue_ticket(&admission, tenant);
        for byte_count in [MIB, 30 * MIB, 500 * MIB] {
            ticket.reserve_miss_memory(byte_count).await.unwrap();
            assert!(admission.get_reserved_bytes() <= 256 * MIB);
            sleep(80 * MILLISECOND).await;
        }
        admission.runtime.now()
    });
    assert!(join_all(queries).await.is_sorted());
}

#[tokio::test(start_paused = true)]
async fn queries_far_above_a_share_run_one_at_a_time() {
    for (byte_count, is_concurrent) in [(150 * MIB, true), (400 * MIB, false)] {
        let admission = start_virtual_node();
        let [first, second] = [0, 1].map(|tenant| issue_ticket(&admission, tenant));
        first.reserve_miss_memory(byte_count).await.unwrap();
        let mut reservation = std::pin::pin!(second.reserve_miss_memory(byte_count));
        assert_eq!(futures::poll!(&mut reservation).is_ready(), is_concurrent);
        if !is_concurrent {
            first.reserve_miss_memory(2 * byte_count).await.unwrap();
            drop(first);
            reservation.await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn cache_misses_wait_longer_only_until_the_first_refusal() {
    let admission = start_virtual_node();
    let _tickets = reserve_until_full(&admission, 0, 8 * MIB);
    for expected_wait in [3000 * MILLISECOND, 750 * MILLISECOND] {
        let queued_at = admission.runtime.now();
        issue_ticket(&admission, 0).reserve_miss_memory(8 * MIB).await.unwrap_err();
        assert_eq!(admission.runtime.now() - queued_at, expected_wait);
    }
}

#[tokio::test(start_paused = true)]
async fn large_results_wait_longer_only_for_their_own_tenant() {
    for (tenant, byte_count, expected_wait_ms) in
        [(0, 64 * MIB, 9000), (0, 8 * MIB, 750), (2, 64 * MIB, 750)]
    {
        let admission = start_virtual_node();
        let grown = issue_ticket(&admission, 0);
        for byte_count in [64 * MIB, 150 * MIB] {
            grown.reserve_result_memory(byte_count).await.unwrap();
        }
        let _tickets = [1, 3].map(|tenant| reserve_until_full(&admission, tenant, 64 * MIB));
        let queued_at = admission.runtime.now();
        issue_ticket(&admission, tenant).reserve_result_memory(byte_count).await.unwrap_err();
        assert_eq!(admission.runtime.now() - queued_at, expected_wait_ms * MILLISECOND);
    }
}

#[tokio::test(start_paused = true)]
async fn large_results_of_one_tenant_take_turns() {
    let admission = start_virtual_node();
    let queries = (0..6).map(async |_| {
        let ticket = issue_ticket(&admission, 0);
        for byte_count in [64 * MIB, 150 * MIB] {
            ticket.reserve_result_memory(byte_count).await.unwrap();
            sleep(400 * MILLISECOND).await;
        }
    });
    join_all(queries).await;
}

/// A known issue: such results fit the memory of their tenant only one at a time.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a new query waited over 750 ms")]
async fn large_result_starts_or_is_refused_within_750_ms() {
    let admission = start_virtual_node();
    let grown = issue_ticket(&admission, 0);
    for byte_count in [64 * MIB, 150 * MIB] {
        grown.reserve_result_memory(byte_count).await.unwrap();
    }
    let queued_at = admission.runtime.now();
    issue_ticket(&admission, 0).reserve_result_memory(64 * MIB).await.ok();
    let wait = admission.runtime.now() - queued_at;
    assert!(wait <= 750 * MILLISECOND, "a new query waited over 750 ms: {wait:?}");
}

/// Returns the name of the thread that runs a foreground function of `tenant`.
async fn find_thread(admission: &Arc<Admission>, tenant: u64) -> String {
    let get_name = || std::thread::current().name().unwrap_or_default().to_owned();
    let handler = admission.runtime.run_blocking(BlockingClass::Foreground, get_name);
    issue_ticket(admission, tenant).run_handler(handler).await.unwrap()
}

#[tokio::test]
async fn only_functions_of_a_heavy_tenant_are_throttled() {
    let admission = start_system_node(4);
    assert_eq!(find_thread(&admission, 1).await, "foreground");
    assert_eq!(find_thread(&admission, 0).await, "throttled");
}

#[tokio::test]
async fn light_handler_precedes_the_backlog_of_a_heavy_tenant() {
    let admission = start_system_node(1);
    let completed_count = Arc::new(AtomicUsize::new(0));
    let spawn_handler = |tenant| {
        let (ticket, completed_count) = (issue_ticket(&admission, tenant), completed_count.clone());
        let handler = async move { completed_count.fetch_add(1, Ordering::Relaxed) };
        tokio::spawn(async move { ticket.run_handler(handler).await.unwrap() })
    };
    let backlog = [0; 20].map(spawn_handler);
    let light_rank = spawn_handler(1).await.unwrap();
    assert!(light_rank <= 1, "{light_rank} heavy handlers completed first");
    // The handlers that hold permits at the same time run in any order.
    for (index, rank) in join_all(backlog).await.into_iter().enumerate() {
        assert!(rank.unwrap().abs_diff(index + 1) < POLLS_PER_CORE as usize);
    }
}

#[tokio::test]
async fn socket_is_polled_between_any_two_heavy_handlers_after_a_light_read() {
    use std::io::Write;
    let admission = start_system_node(1);
    let (sender, receiver) = std::os::unix::net::UnixStream::pair().unwrap();
    receiver.set_nonblocking(true).unwrap();
    let (sender, receiver) =
        (Arc::new(sender), tokio::net::UnixStream::from_std(receiver).unwrap());
    let spawn_handler = |_| {
        let (ticket, sender) = (issue_ticket(&admission, 0), sender.clone());
        let handler = async move { (&*sender).write_all(&[0]).unwrap() };
        tokio::spawn(async move { ticket.run_handler(handler).await.unwrap() })
    };
    let light_ticket = issue_ticket(&admission, 1);
    let count_batches = async move {
        let (mut byte_count, mut batch_count) = (0, 0);
        while byte_count < 12 {
            light_ticket.run_handler(async {}).await.unwrap();
            receiver.readable().await.unwrap();
            if let Ok(length) = receiver.try_read(&mut [0; 12]) {
                (byte_count, batch_count) = (byte_count + length, batch_count + 1);
            }
        }
        batch_count
    };
    let batch_count = tokio::spawn(count_batches);
    join_all((0..12).map(spawn_handler)).await;
    assert_eq!(batch_count.await.unwrap(), 12);
}

#[tokio::test]
async fn tenant_that_occupies_its_cores_delays_only_its_own_functions() {
    let admission = start_system_node(1);
    let (sender, receiver) = mpsc::channel();
    let function =
        admission.runtime.run_blocking(BlockingClass::Foreground, move || receiver.recv());
    let blocking = async { issue_ticket(&admission, 0).run_handler(function).await };
    let others = async {
        while admission.read_functions.get_held_amount() == 0 {
            tokio::task::yield_now().await;
        }
        issue_ticket(&admission, 0).reserve_thread().await.unwrap_err();
        issue_ticket(&admission, 0).run_handler(async {}).await.unwrap();
        find_thread(&admission, 1).await;
        sender.send(()).unwrap();
    };
    futures::join!(blocking, others).0.unwrap().unwrap();
    assert_eq!(admission.get_read_delay(0), Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn allowed_burst_waits_three_seconds_for_a_thread() {
    let admission = start_virtual_node();
    let send_request = async |_| {
        let ticket = issue_ticket(&admission, 0);
        ticket.allow_burst();
        let permit = ticket.acquire_permit(&admission.read_functions, 1).await;
        sleep(11 * MILLISECOND).await;
        usize::from(permit.is_ok())
    };
    let granted_count: usize = join_all((0..400).map(send_request)).await.into_iter().sum();
    assert_eq!(granted_count, 3000usize.div_ceil(11));
}

#[tokio::test(start_paused = true)]
async fn backlog_of_two_seconds_is_served_only_during_a_failover() {
    let (admission, queue) = (start_virtual_node(), FairQueue::new("test", 1, 1));
    admission.record_failover();
    for is_served in [true, false] {
        let (_, refused) = send_requests(&admission, &queue, 0, (200, Duration::ZERO)).await;
        assert_eq!(refused.is_empty(), is_served);
        // The second backlog thus starts 15 s after the failover.
        sleep(Duration::from_secs(13)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn busiest_tenant_does_not_bear_the_whole_backlog_of_a_failover() {
    for is_in_failover in [true, false] {
        let admission = start_virtual_node();
        let queue = &admission.read_functions;
        // The queue serves 300 requests a second. Tenant 0 sends 100, and the others 267.
        let send_other_requests = async |tenant| {
            sleep(5 * tenant as u32 * MILLISECOND).await;
            send_requests(&admission, queue, tenant, (14, 150 * MILLISECOND)).await
        };
        // The first requests precede it.
        let start_failover = async {
            sleep(100 * MILLISECOND).await;
            is_in_failover.then(|| admission.record_failover())
        };
        let (busiest, others, _) = tokio::join!(
            send_requests(&admission, queue, 0, (150, 10 * MILLISECOND)),
            join_all((1..=40).map(send_other_requests)),
            start_failover
        );
        let mut results = others.iter().chain([&busiest]);
        let is_served = |(granted, refused): &(Vec<Duration>, Vec<Duration>)| {
            refused.is_empty() && granted.iter().all(|&wait| wait < 700 * MILLISECOND)
        };
        assert_eq!(results.all(is_served), is_in_failover);
    }
}

#[tokio::test(start_paused = true)]
async fn api_key_cannot_multiply_its_share_with_many_tenants() {
    let (admission, queue) = (start_virtual_node(), FairQueue::new("test", 2, 6));
    let enqueue = |api_key, tenant| {
        let holder = Holder { tenant, api_key };
        queue.enqueue_request(&admission.runtime, holder, 1, RequestPhase::New)
    };
    let mut permits = Vec::from_iter((0..100).map(|tenant| enqueue(1, tenant)));
    assert_eq!(queue.get_held_amount(), 6);
    let (first, mut second) = (enqueue(2, 100), enqueue(2, 101));
    assert!(first.is_granted() && second.wait_for_grant().now_or_never().is_none());
    permits.remove(0);
    assert!(second.wait_for_grant().now_or_never().is_some());
    drop((permits, first, second));
    assert_eq!(queue.get_held_amount(), 0);
}

/// Runs a blocked foreground function for each of `holders` that gets a thread, and `check` meanwhile.
async fn check_beside_blocked_queries(
    admission: &Arc<Admission>,
    holders: impl Iterator<Item = Holder>,
    check: impl Future<Output = ()>,
) {
    let lock = Arc::new(parking_lot::RwLock::new(()));
    let run_query = async |holder| {
        let (ticket, lock) =
            (admission.issue_ticket(holder, RequestKind::Read, Duration::ZERO), lock.clone());
        if ticket.reserve_thread().now_or_never().is_some() {
            let function = move || drop(lock.read());
            let handler = admission.runtime.run_blocking(BlockingClass::Foreground, function);
            ticket.run_delegated_work(handler).await;
        }
    };
    let (locked_sender, locked) = mpsc::channel();
    let (release_sender, released) = mpsc::channel::<()>();
    let held_lock = lock.clone();
    std::thread::spawn(move || {
        let _guard = held_lock.write();
        locked_sender.send(()).unwrap();
        released.recv().ok();
    });
    locked.recv().unwrap();
    let run_check = async move {
        tokio::time::timeout(Duration::from_secs(20), check)
            .await
            .expect("a function got no thread");
        drop(release_sender);
    };
    tokio::join!(biased; join_all(holders.map(run_query)), run_check);
}

#[tokio::test]
async fn slow_queries_of_many_tenants_take_no_thread_of_writes_or_of_another_key() {
    for (core_count, is_heavy) in [(1, false), (1, true), (2, true), (3, false)] {
        let admission = start_system_node(core_count);
        for tenant in (1..30).filter(|_| is_heavy) {
            admission.charge_time(RequestKind::Read, tenant, Duration::from_secs(1 << 60));
        }
        let run_function = async |holder: Holder, kind, class| {
            let ticket = admission.issue_ticket(holder, kind, Duration::ZERO);
            let handler = admission.runtime.run_blocking(class, || std::thread::sleep(MILLISECOND));
            ticket.run_delegated_work(handler).await;
        };
        let check = async {
            for class in [BlockingClass::Foreground, BlockingClass::WriteScan] {
                let writes =
                    (100..120).map(|id| run_function(id.into(), RequestKind::Write, class));
                join_all(writes).await;
            }
        };
        // The last tenants have their own keys, and take the reserve.
        let holders = (1..30).map(|tenant| Holder { tenant, api_key: tenant.saturating_sub(20) });
        check_beside_blocked_queries(&admission, holders, check).await;
        let holder = Holder { tenant: 100, api_key: 1 };
        let check = run_function(holder, RequestKind::Read, BlockingClass::Foreground);
        check_beside_blocked_queries(&admission, (1..20).map(Holder::from), check).await;
    }
}

#[tokio::test]
async fn tenant_is_slow_after_a_function_of_100_ms() {
    let admission = start_system_node(1);
    for (tenant, cpu_time) in [(1, 10 * MILLISECOND), (2, 100 * MILLISECOND)] {
        let platform = admission.runtime.0.clone();
        let compute = move || {
            let end = platform.get_thread_cpu_time() + cpu_time;
            while platform.get_thread_cpu_time() < end {}
        };
        let handler = admission.runtime.run_blocking(BlockingClass::Foreground, compute);
        issue_ticket(&admission, tenant).run_handler(handler).await.unwrap();
    }
    let is_slow = |tenant| issue_ticket(&admission, tenant).get_holder() != tenant.into();
    assert_eq!([1, 2].map(is_slow), [false, true]);
}

/// Computes until its future is dropped, as a cancellable plan does.
async fn compute_until_cancelled(runtime: &Runtime) {
    let (_sender, receiver) = mpsc::channel::<()>();
    let compute = move || while receiver.try_recv() == Err(mpsc::TryRecvError::Empty) {};
    runtime.run_blocking(BlockingClass::Foreground, compute).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn first_slow_queries_of_many_tenants_leave_a_thread_to_the_others_of_their_key() {
    let (admission, refusal_count) = (start_system_node(1), AtomicUsize::new(0));
    let run_slow_query = async |tenant| {
        let ticket = issue_ticket(&admission, tenant);
        ticket.run_handler(compute_until_cancelled(&admission.runtime)).await.unwrap_err();
        refusal_count.fetch_add(1, Ordering::Relaxed);
    };
    tokio::select! {
        biased;
        _ = join_all((1..=16).map(run_slow_query)) => panic!("every slow query was refused"),
        result = tokio::time::timeout(Duration::from_secs(60), find_thread(&admission, 100)) => {
            result.expect("a query of another tenant got no thread");
        }
    }
    // Three queries keep the threads of slow tenants, and up to two those that nobody waits for.
    assert!((11..=13).contains(&refusal_count.into_inner()));
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn slow_queries_of_one_tenant_take_turns_and_none_is_refused() {
    let admission = start_system_node(1);
    let run_query = async |_| {
        let platform = admission.runtime.0.clone();
        let compute = move || {
            let end = platform.get_thread_cpu_time() + 200 * MILLISECOND;
            while platform.get_thread_cpu_time() < end {}
        };
        let handler = admission.runtime.run_blocking(BlockingClass::Foreground, compute);
        issue_ticket(&admission, 1).run_handler(handler).await.unwrap();
    };
    join_all((0..3).map(run_query)).await;
    assert_eq!(admission.slow_read_functions.get_held_amount(), 0);
}

#[tokio::test(start_paused = true)]
async fn slow_tenants_leave_every_resource_to_the_others_of_their_key() {
    let admission = start_virtual_node();
    for (queue, kind, amount) in [
        (&admission.read_functions, RequestKind::Read, 1),
        (&admission.memory[Budget::Queries], RequestKind::Read, 8 * MIB),
        (&admission.write_functions, RequestKind::Write, 1),
        (&admission.write_scans, RequestKind::Write, 1),
        (&admission.memory[Budget::SmallWrites], RequestKind::Write, 4 * MIB),
    ] {
        let enqueue = |tenant: u64| {
            admission.issue_ticket(tenant, kind, Duration::ZERO).enqueue_started(queue, amount)
        };
        let now = admission.runtime.now();
        (0..100)
            .for_each(|id| admission.loads.lock().record_function(kind, id, Duration::MAX, now));
        let permits = Vec::from_iter((0..100).map(enqueue));
        assert!(!permits[99].is_granted() && enqueue(100).is_granted());
        sleep(Duration::from_secs(60)).await;
        assert_eq!(admission.issue_ticket(0, kind, Duration::ZERO).get_holder(), 0.into());
    }
}

#[tokio::test(start_paused = true)]
async fn answered_tenant_passes_any_number_of_unmeasured_ones() {
    let admission = start_virtual_node();
    issue_ticket(&admission, 1000).run_handler(async {}).await.unwrap();
    let tickets = Vec::from_iter((0..1000).map(|tenant| issue_ticket(&admission, tenant)));
    for _ in 0..2 {
        let reserve_thread =
            async |ticket: &Arc<Ticket>| ticket.run_handler(ticket.reserve_thread()).await;
        let check_answered_tenant = async {
            sleep(50 * MILLISECOND).await;
            assert_eq!(
                issue_ticket(&admission, 1000).reserve_thread().now_or_never(),
                Some(Ok(()))
            );
        };
        // A refusal is no answer, so the second pass is like the first.
        let unserved = tickets.iter().filter(|ticket| ticket.state.lock().next_function.is_none());
        tokio::join!(join_all(unserved.map(reserve_thread)), check_answered_tenant);
    }
    assert_eq!(admission.read_functions.get_held_amount(), 3);
}

/// Charges each of `holders` a load of `load` for 5 s, and `light_holder` a fiftieth of a core.
async fn charge_loads(admission: &Admission, holders: &[Holder], load: f64, light_holder: Holder) {
    for _ in 0..500 {
        for (holder, load) in holders.iter().map(|&id| (id, load)).chain([(light_holder, 0.02)]) {
            admission.charge_time(RequestKind::Read, holder, (10 * MILLISECOND).mul_f64(load));
        }
        sleep(10 * MILLISECOND).await;
    }
}

#[tokio::test(start_paused = true)]
async fn tenant_that_saturates_the_node_yields_however_many_namespaces_it_has() {
    // Under one API key, only their loads distinguish the namespaces.
    let cases = [(1, 0, 0.95), (16, 0, 0.95), (8, 0, 0.45), (16, 1, 0.95), (500, 1, 0.95)];
    for (namespace_count, api_key, load) in cases {
        let admission = start_virtual_node();
        let holders =
            Vec::from_iter((1..=namespace_count).map(|tenant| Holder { tenant, api_key }));
        charge_loads(&admission, &holders, load / namespace_count as f64, 0.into()).await;
        let (loads, now) = (admission.loads.lock(), admission.runtime.now());
        assert!(holders.iter().all(|&holder| loads.should_yield(holder, false, now)));
        assert!(!loads.should_yield(0.into(), false, now), "{namespace_count} namespaces");
    }
}

#[tokio::test(start_paused = true)]
async fn small_loads_are_not_heavy_on_a_node_with_idle_cores() {
    let admission = start_virtual_node();
    charge_loads(&admission, &[1, 2, 3, 4].map(Holder::from), 0.07, 0.into()).await;
    assert!((0..5).all(|tenant| !issue_ticket(&admission, tenant).is_heavy()));
}

#[tokio::test(start_paused = true)]
async fn tenant_with_half_of_the_load_is_the_only_heavy_one() {
    let admission = start_virtual_node();
    let (hot, others) = ([Holder::from(1)], [2, 3, 4].map(Holder::from));
    tokio::join!(
        charge_loads(&admission, &hot, 0.3, 0.into()),
        charge_loads(&admission, &others, 0.1, 0.into()),
    );
    assert!((0..5).all(|tenant| issue_ticket(&admission, tenant).is_heavy() == (tenant == 1)));
}
