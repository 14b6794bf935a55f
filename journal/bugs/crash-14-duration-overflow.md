# crash-14: a long `midpoint` duration panicked

- **Found by** the independent test of the clients.
- **Symptom.** `"18446744073709551615s 1000000000ns"` closed the connection.
- **Cause.** When `humantime` adds terms, it leaves a carry of exactly one second to `Duration::new`, which panics on overflow.
- **Fix.** Each term is parsed alone, and their sum is checked. A limit on the length would not do, since a few terms of years reach 2^64 seconds.
- **Test.** `a_duration_that_overflows_is_refused`.
