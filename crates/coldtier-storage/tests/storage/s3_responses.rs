//! Responses that do not prove what their status says, and the text that errors quote of them.

use std::sync::Arc;

use coldtier_storage::backend::{Operation, Request, Response};
use coldtier_storage::{
    Backend, BackendError, RequestClass, S3Backend, S3Config, SwapOutcome, verify_store,
};
use http::StatusCode;

use crate::mock_server::start_mock_server;
use crate::model_store::{Behavior, ModelStore};
use crate::support::{Client, KEY, create_runtime, create_s3_config};

const LIST: Operation = Operation::List { start_after: None, page_token: None, limit: 10 };

const INVALID_BODIES: [&str; 9] = [
    "<Error><Code>InternalError</Code></Error>",
    "",
    "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n",
    "<html><body>Maintenance</body></html>",
    "<CopyObjectResult></CopyObjectResult>",
    "<ListBucketResult><Error><Code>InternalError</Code></Error></ListBucketResult>",
    "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>",
    "<ListBucketResult><KeyCount>1</KeyCount></ListBucketResult>",
    "<ListBucketResult><Contents><Key>other/a</Key><Size>0</Size>\
     <LastModified>2020-01-01T00:00:00Z</LastModified></Contents></ListBucketResult>",
];

async fn send_request(
    endpoint: &str,
    key: &str,
    operation: Operation,
) -> Result<Response, BackendError> {
    let config = create_s3_config(endpoint, "bucket", "secret");
    let backend = S3Backend::new(&S3Config { prefix: String::new(), ..config }).unwrap();
    let class = RequestClass::Foreground;
    backend.execute(Request { key: key.into(), operation, class, sink: None }).await
}

#[tokio::test]
async fn status_200_without_the_result_document_has_an_unknown_outcome() {
    let endpoint = start_mock_server(|uri| {
        let index: usize = uri.split_once("body-").unwrap().1[..1].parse().unwrap();
        (StatusCode::OK, INVALID_BODIES[index].into())
    })
    .await;
    for (index, body) in INVALID_BODIES.iter().enumerate() {
        for operation in [LIST, Operation::Copy { source_key: KEY.into() }] {
            let result = send_request(&endpoint, &format!("x0/body-{index}"), operation).await;
            assert!(matches!(result, Err(BackendError::Unknown(_))), "{body}: {result:?}");
        }
    }
    let result = send_request(&endpoint, "x0/body-0", Operation::Delete).await;
    assert!(matches!(result, Err(BackendError::Unknown(_))), "{result:?}");
}

#[tokio::test]
async fn listing_prefix_need_not_be_a_path() {
    let endpoint = start_mock_server(|_| (StatusCode::OK, "<ListBucketResult/>".into())).await;
    for prefix in ["x0/.", "x0/.."] {
        send_request(&endpoint, prefix, LIST).await.unwrap();
    }
}

#[tokio::test]
async fn error_quotes_only_the_code_of_a_response() {
    let endpoint = start_mock_server(|uri| {
        let body = "<Error><Code>AccessDenied</Code><Message>arn:aws:role</Message></Error>";
        (uri[uri.len() - 3..].parse().unwrap(), body.into())
    })
    .await;
    for key in ["0000/200", "0000/403", "0000/500"] {
        let operation = Operation::Copy { source_key: KEY.into() };
        let message = send_request(&endpoint, key, operation).await.unwrap_err().to_string();
        assert!(message.contains("AccessDenied") && !message.contains("arn:"), "{message}");
    }
}

#[tokio::test(start_paused = true)]
async fn failure_of_a_swap_is_not_definite_after_a_throttled_attempt() {
    use BackendError::{NotSent, PreconditionFailed, Refused, Throttled};
    for error in [PreconditionFailed, Throttled, NotSent(String::new()), Refused(String::new())] {
        let (store, mut first_error) = (ModelStore::new(), Some(Throttled));
        store.set_script(move |_| Behavior::Fail(first_error.take().unwrap_or(error.clone())));
        let client = Client::new(store);
        let context = client.create_context(RequestClass::Foreground);
        let outcome = client.storage.swap_object(KEY, "head".into(), None, &context).await;
        assert!(matches!(outcome, SwapOutcome::Unknown(_)), "{outcome:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn store_that_throttles_the_first_attempt_of_each_swap_is_verified() {
    let (store, mut attempts) = (ModelStore::new(), std::collections::BTreeSet::new());
    store.set_script(move |request| match &request.operation {
        Operation::Put { body, .. } if attempts.insert((request.key.clone(), body.to_vec())) => {
            Behavior::Fail(BackendError::Throttled)
        }
        _ => Behavior::NORMAL,
    });
    verify_store(&[store as Arc<dyn Backend>], &create_runtime()).await.unwrap();
}
