# Full scale with format version 5

## Questions for many machines

One machine has neither the cores nor the disk for 200M rows in 2M namespaces at 20,000 queries a second. [The last run](full-scale-version-4.md) shared each link among five nodes, and collapsed.

1. With a machine for each of 300 nodes, does a cache loss fail no query, and stay within 1.2 times a plain client's p99?
2. Do the [link window](link-window.md) and the [local delay](local-delay.md) end the collapse, also on `throttled`, in a zone's loss and return, in a deploy, and at twice the rate?
3. What do the busiest namespaces cost? A tenth of the scale has a tenth of their rate, so it does not show that.
