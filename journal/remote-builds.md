# Merges on other nodes

## Problem

The owner built every segment of its namespace, so one node's cores limited a load, and a rewrite competed with its commits.

## Design

A merge of 16 MiB or more moves to another node if the owner uses over 70% of its cores, if its own queue is full, or if the namespace is scattered.
The owner draws three output names, and offers the merge to the first worker of each. So the builder is also the output's future reader.
A node accepts if it has a free permit and is not busy. If the job fails, the owner merges by itself.

A job stops when its owner loses the slot or its builder drains. An owner that stops waiting cancels the job, waits for the confirmation and
deletes the output, and a purge waits for that. The erasure of caches also cancels every job of the namespace.

While other nodes run a long merge, the policy may start the next one.

## Measured

One run, with a development build on a machine with a load average above 110: 2.5M rows into one namespace of four nodes.
The three other nodes ran 60 merges and used 399 CPU seconds, and the owner 540. That run's rate of 8,157 rows a second says nothing about a quiet machine.

## Not built

Bulk upserts are parsed and built on the owner, which therefore still limits the rate of one namespace.
