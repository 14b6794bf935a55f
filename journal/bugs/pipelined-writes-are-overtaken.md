# Pipelined writes got 429s

- **Found by** the independent review of receipts, retries and the order of writes.
- **Symptom.** Of 20 writes that a client pipelined on one connection, 17 got a 429 while another client wrote the same row. A refused write
  changes nothing, and may be retried.
- **Cause.** A write's arrival is the time of its connection's last received byte, but hyper yields a request only after the response
  to the previous one. The other client's writes cannot wait for a write that is not registered, so they overtake it, and after 400 ms it is refused.
- **Fix** (`routing/write/pipeline.rs`). A pipelined write leaves a placeholder on its owner, which overlaps every write of the namespace. The next write of the
  connection takes its position, or it ends after 1 s.
- **Cost.** Other writes to the namespace wait for the pipeline, and up to 1 s longer.
- **Rejected, without building them.**
  - Dating a pipelined write from the previous response loses data. A client pipelines A and B, times out, and writes C on another
    connection. B would then overwrite the acknowledged C, although the node held B before C was sent. Without a close, the node
    receives the same bytes at the same times as in the symptom, so once C has committed it must refuse B in both cases.
  - A probe before each such write covers a direct connection. A TCP proxy acknowledges the probe after its client has left, so B would still overwrite C.
  - Making C wait is safe. It needs B's namespace and rows on B's owner before A is answered: a second HTTP parser that reads ahead, with
    authentication and memory budgets, and a peer message that registers a write without executing it.
  - A placeholder with A's footprint would help only a pipeline that repeats the same rows on their owner.
- **Test.** `newer_write_waits_for_pipelined_ones`.
