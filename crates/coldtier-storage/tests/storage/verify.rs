use std::sync::Arc;

use coldtier_runtime::{Runtime, VirtualPlatform};
use coldtier_storage::backend::{Operation, PutCondition};
use coldtier_storage::{Backend, BackendError, SetupError, connect_store, verify_store};
use futures::future::join_all;

use crate::model_store::{Behavior, LATENCY, ModelStore};

async fn verify_buckets(stores: &[&Arc<ModelStore>]) -> Result<(), SetupError> {
    let buckets: Vec<_> = stores.iter().map(|&store| store.clone() as Arc<dyn Backend>).collect();
    verify_store(&buckets, &Runtime::new(VirtualPlatform::new(rand::random()))).await
}

#[tokio::test(start_paused = true)]
async fn concurrent_nodes_initialize_one_store() {
    let [a, b, c] = &[(); 3].map(|()| ModelStore::new());
    for store in [a, b, c] {
        store.set_script(|_| Behavior::Answer(LATENCY.mul_f64(rand::random_range(0.1..5.0))));
    }
    let results = join_all((0..300).map(async |_| verify_buckets(&[a, b, c]).await)).await;
    assert_eq!(results.into_iter().find_map(Result::err), None);
    assert_eq!(b.memory.list_keys(), ["store/identity", "store/initialized"]);
}

#[tokio::test(start_paused = true)]
async fn initialization_of_many_buckets_takes_seven_round_trips() {
    let stores = [(); 256].map(|()| ModelStore::new());
    let start = tokio::time::Instant::now();
    verify_buckets(&stores.each_ref()).await.unwrap();
    assert!(start.elapsed() < 8 * LATENCY, "{:?}", start.elapsed());
    for store in stores {
        assert_eq!(store.memory.list_keys(), ["store/identity", "store/initialized"]);
    }
}

#[tokio::test(start_paused = true)]
async fn refuses_a_changed_bucket_list() {
    let [a, b, other_a, other_b, empty] = &[(); 5].map(|()| ModelStore::new());
    verify_buckets(&[a, b]).await.unwrap();
    verify_buckets(&[other_a, other_b]).await.unwrap();
    let lists: [&[_]; 7] =
        [&[a], &[b, a], &[a, a], &[a, other_b], &[a, empty], &[empty, b], &[a, b, empty]];
    for list in lists {
        assert!(matches!(verify_buckets(list).await, Err(SetupError::BucketMismatch { .. })));
    }
    assert_eq!(empty.memory.get_object("store/identity"), None);
    verify_buckets(&[a, b]).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn refuses_a_store_that_ignores_either_condition() {
    for ignores_create in [false, true] {
        let store = ModelStore::new();
        store.set_script(move |request| {
            if let Operation::Put { condition, .. } = &mut request.operation
                && (*condition == PutCondition::IfAbsent) == ignores_create
            {
                *condition = PutCondition::Always;
            }
            Behavior::NORMAL
        });
        let result = verify_buckets(&[&store]).await;
        assert!(matches!(result, Err(SetupError::ConditionsIgnored { position: 1, .. })));
    }
}

#[tokio::test(start_paused = true)]
async fn tells_an_unreachable_store_from_a_refusing_one() {
    let [healthy, failing] = &[(); 2].map(|()| ModelStore::new());
    failing.set_script(|_| Behavior::HANG);
    let result = verify_buckets(&[healthy, failing]).await;
    assert!(matches!(result, Err(SetupError::Unreachable { position: 2, .. })), "{result:?}");
    failing.set_script(|_| Behavior::Fail(BackendError::Refused("status 403".into())));
    let result = verify_buckets(&[healthy, failing]).await;
    assert!(matches!(result, Err(SetupError::Refused { position: 2, .. })));
    failing.set_behaviors([(); 8].map(|()| Behavior::LoseResponse));
    verify_buckets(&[healthy, failing]).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn one_corrupt_read_does_not_end_the_verification() {
    let store = ModelStore::new();
    verify_buckets(&[&store]).await.unwrap();
    let mut fault = Some(Behavior::CorruptBody);
    store.set_script(move |request| {
        fault.take_if(|_| request.key == "store/identity").unwrap_or(Behavior::NORMAL)
    });
    assert_eq!(verify_buckets(&[&store]).await, Ok(()));
}

async fn connect_buckets(stores: &[&Arc<ModelStore>]) -> Result<Arc<dyn Backend>, SetupError> {
    let buckets = stores.iter().map(|&store| store.clone() as Arc<dyn Backend>).collect();
    connect_store(buckets, &Runtime::new(VirtualPlatform::new(0))).await
}

#[tokio::test(start_paused = true)]
async fn unreachable_bucket_is_used_only_after_its_check() {
    let [first, second, other_first, other_second] = &[(); 4].map(|()| ModelStore::new());
    verify_buckets(&[first, second]).await.unwrap();
    verify_buckets(&[other_first, other_second]).await.unwrap();
    for (bucket, is_valid) in [(second, true), (other_second, false), (&ModelStore::new(), false)] {
        bucket.set_script(|_| Behavior::HANG);
        let backend = connect_buckets(&[first, bucket]).await.unwrap();
        assert_eq!([0, 1].map(|index| backend.is_bucket_verified(index)), [true, false]);
        bucket.set_script(|_| Behavior::NORMAL);
        tokio::time::sleep(std::time::Duration::from_secs(5)).await;
        assert_eq!(backend.is_bucket_verified(1), is_valid);
    }
}

#[tokio::test(start_paused = true)]
async fn start_needs_the_bucket_of_the_map_and_an_initialized_store() {
    let [first, second, empty] = &[(); 3].map(|()| ModelStore::new());
    verify_buckets(&[first, second]).await.unwrap();
    first.set_script(|_| Behavior::HANG);
    let error = connect_buckets(&[first, second]).await.err();
    assert!(matches!(error, Some(SetupError::Unreachable { position: 1, .. })), "{error:?}");
    let error = connect_buckets(&[empty, first]).await.err();
    assert!(matches!(error, Some(SetupError::Unreachable { position: 2, .. })), "{error:?}");
}
