# Proxies in front of the nodes

## Problem

The manual asked a load balancer to pass on a client's close, never to repeat a write, and to stop using a node within 1 s. The defaults of nginx 1.22 and HAProxy 2.6 each break one of these:

| Default | Effect on release 0.3.0 |
|---|---|
| nginx repeats a DELETE whose node has failed | It deleted the recreated namespace |
| HAProxy hides a client's close | A write that had timed out overwrote a newer one |
| HAProxy waits for three failed checks, 2 s apart | A deploy failed requests, since the port closed after about 1.5 s |

The [confirmation](../docs/api.md#retries-and-order) protects the SDKs from the first two. Other clients need the configurations in `deploy/`.

## nginx

| Option for a DELETE | Result |
|---|---|
| `proxy_next_upstream off` | Not built. nginx has no active checks, so every request to a stopped node would be a 502. |
| Add an `Idempotency-Key` from `$request_id` | Not built. Each retry of an SDK would get another key, and so lose its fingerprint. |
| **`off` for a DELETE, and `error_page` to try again if `$upstream_connect_time` has no number** | Chosen. POST and PATCH are not repeated by default. |

Idle connections to a node last 1 s, less than a drain, so none is open when that node closes them.

## The drain delay

| Option | Result |
|---|---|
| Document `fall 1` | It leaves the default broken. |
| A fixed delay | Not built. Every stop would take 8 s, also in tests and without a load balancer. |
| Wait for three failed checks | Not built. Two load balancers would share the count. |
| **Wait up to 8 s, while checks arrive at least every third of that** | Chosen. It runs beside the drain, so the time to allow before SIGKILL is unchanged. |

A check that only opens a TCP connection sees no readiness, so no delay helps it.

## Envoy

Neither Debian nor conda-forge has Envoy, and the wheel on PyPI is not its makers'. `deploy/envoy.yaml` parses as a v3 `Bootstrap` message (xds-protos 1.86.1), and has never run.

## Wrong guesses in the tests

- The first deploy test passed on 0.3.0. It restarted each node at once, and HAProxy repeats a refused connection for 3 s.
- The first test of a hidden close also passed on it. One pause served 16 clients, and a node refuses writes after a pause of 1 s.
- The TypeScript SDK's `write` ignores the client's `maxRetries`, and makes up to seven attempts.
