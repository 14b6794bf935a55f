# Slow connections shrink the window on an idle link

- **Found by** the independent test of the overload fixes. **Open.**
- **Symptom.** With 1 MB/s for each connection to the store and no shared limit, three cold queries a second took a median of 6 s, and 0.9 s in 0.4.0.
- **Cause.** [The window](../link-window.md) takes any body below 2.5 MB/s for a queue, and shrinks although that speeds up no body.
- **Not undone,** because the collapse on slow links was worse.
- **Next.** Keep a decrease only if the bodies then become faster, and otherwise take their rate for that of an idle link.
- **Test.** `tests/faults/slow_connections_shrink_window_on_idle_link.py`, an expected failure.
