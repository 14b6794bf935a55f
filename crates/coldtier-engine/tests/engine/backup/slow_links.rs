//! A restore from the backup lasts as long as its link needs.

use async_trait::async_trait;
use futures::future::try_join_all;
use tokio::time::sleep_until;

use super::*;

const BYTES_PER_SECOND: f64 = 20_000.0;
const PART_LENGTH: usize = 1024;

/// The responses of `store` share [`BYTES_PER_SECOND`].
struct SlowLink {
    store: Arc<TestStore>,
    idle_at: Mutex<Instant>,
}

#[async_trait]
impl Backend for SlowLink {
    async fn execute(&self, request: Request) -> std::result::Result<Response, BackendError> {
        let sink = request.sink.clone();
        let mut response = self.store.execute(request).await?;
        if let (Response::Object { bytes, object_length, .. }, Some(sink)) = (&mut response, sink) {
            sink.start_body(bytes.len() as u64, *object_length);
            for part in std::mem::take(bytes).chunks(PART_LENGTH) {
                let duration = Duration::from_secs_f64(part.len() as f64 / BYTES_PER_SECOND);
                let end = Instant::now().max(*self.idle_at.lock()) + duration;
                *self.idle_at.lock() = end;
                sleep_until(end).await;
                sink.write_part(part);
            }
        }
        Ok(response)
    }
}

/// The namespace has 3,000 rows, whose transfer from the backup exceeds the deadline of a write.
async fn start_with_slow_backup() -> Fixture {
    let mut fixture = Fixture::start().await;
    fixture.node.write_rows(create_upsert(0..3000)).await.unwrap();
    fixture.wait_for_backup().await;
    let link = SlowLink { store: fixture.backup.clone(), idle_at: Instant::now().into() };
    fixture.config.backup_store = Some(BackupStore(vec![Arc::new(link)]));
    fixture.fail_over().await;
    fixture.wait_for_backup().await;
    fixture
}

#[tokio::test(start_paused = true)]
async fn concurrent_restores_outlast_their_deadlines_while_they_receive_bytes() {
    let fixture = start_with_slow_backup().await;
    let restored = [0, 1, 2].map(|index| fixture.node.select_namespace(&format!("new-{index}")));
    let started_at = Instant::now();
    let restore = |destination| fixture.restore_from_backup(&fixture.node, destination);
    try_join_all(restored.iter().map(restore)).await.unwrap();
    assert!(started_at.elapsed() > Duration::from_secs(40));
    restored[2].assert_ids(0..3000).await;
}

#[tokio::test(start_paused = true)]
async fn restore_of_a_corrupt_head_outlasts_its_deadline() {
    let mut fixture = start_with_slow_backup().await;
    flip_bit(&fixture.node.store, &keys::get_head_key("repository"));
    fixture.fail_over().await;
    fixture.restore_from_backup(&fixture.node, &fixture.node).await.unwrap();
    fixture.node.assert_ids(0..3000).await;
}

#[tokio::test(start_paused = true)]
async fn sweeps_do_not_restart_a_restore() {
    let fixture = start_with_slow_backup().await;
    let restored = fixture.node.select_namespace("restored");
    restored.write_rows(create_upsert(0..1)).await.unwrap();
    let sweep_repeatedly = async {
        for _ in 0..1000 {
            restored.engine.sweep_slot(restored.name.compute_slot()).await.unwrap();
        }
    };
    tokio::select! {
        result = fixture.restore_from_backup(&fixture.node, &restored) => result.unwrap(),
        () = sweep_repeatedly => panic!("the restore has not ended"),
    };
    restored.assert_ids(0..3000).await;
}

#[tokio::test(start_paused = true)]
async fn restore_fails_once_the_backup_sends_nothing() {
    let fixture = start_with_slow_backup().await;
    *fixture.backup.paused_key.lock() = list_objects(&fixture.backup).pop();
    let restored = fixture.node.select_namespace("restored");
    let restore = fixture.restore_from_backup(&fixture.node, &restored);
    tokio::time::timeout(Duration::from_secs(120), restore).await.unwrap().unwrap_err();
}
