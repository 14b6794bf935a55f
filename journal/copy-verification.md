# Verifying copies without reading each one back

## Problem

[Reading every copy back](bugs/loss-16-unverified-copy.md) limited a node to its bandwidth. At 200 MB/s, three nodes made 8 copies of the fleet corpus a second, and its load never ended.
The queue was also longer than the client's timeout of 60 s. A repeated request went to its end, so some copies never reached the front.

## What S3 promises

From the AWS SDK's reference of `Object` and `CopyObjectResult`: an ETag changes only with the contents. That of a copy is the MD5 of its bytes, unless the bucket uses SSE-KMS or SSE-C.
That of a multipart upload is no MD5. A result has a checksum only if the object was uploaded with one. None of this was run against Amazon S3.

## Options

| Option | Verdict |
|---|---|
| Compare the copy's ETag with the source's | They differ for every multipart source, so for all above 16 MiB |
| Store checksums with each upload, and compare those of the result | Existing objects have none, and not every compatible store returns one |
| Verify each version of the source once, and then trust the store | It works with any ETag, but misses a copy that the store damages |
| `x-amz-copy-source-if-match` | `object_store` cannot send it, and a store that ignores it looks like one that honours it |
| Record the ETag in the head | It would also save the first read, but needs a new format, and nothing would ever read an idle source |
| **Read back the first copy, and compare the ETags of later copies with its ETag** | Chosen. Where an ETag is a hash of the contents, that proves as much as reading them |

Two valid copies with different ETags show that the store does not hash the contents. The node then uses the third option for that source.
A proof lasts an hour, since a store that copies ETags as metadata would hide bytes that decay. A one-off copy still reads its bytes once.

Members of a striped object are now copied separately. That removed the splitter from copies, and with it both semaphores that let one striped copy run at a time.

## The queue

Only a copy that needs the node's bandwidth takes one of the few transfer slots, and it checks that again when its turn comes. A failed or abandoned copy leaves its position to the next one
with the same destination. With 400 clients, a queue of 40 s and a timeout of 20 s, every copy then succeeds within five attempts; without that, the test fails.

**Wrong guess:** that verified copies could have separate slots. While a source became verified, 64 copies ran at once, and two tests whose store shares its bandwidth missed their deadlines.
Every copy now takes a common slot.

## Result

`coldtier bench run cache-loss --corpus fleet --store-arg=--client-bandwidth=200`, once, on a development build with its data in memory, at a load average of 60 to 150 on 32 cores:
the 8,001 namespaces loaded in under 104 s, of which the sources took 46 s. None of 8,660 checked answers was wrong. The gains of the proof and of the queue were not separated.
