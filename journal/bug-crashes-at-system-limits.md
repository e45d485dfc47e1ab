# SIGILL without AVX, and an abort at the thread limit

Both were found by independent testers (models).

**AVX.** With `noxsave`, or in a virtual machine without XSAVE, CPUID lists AVX although its registers are disabled.
`init_mb_mgr_auto` of intel-ipsec-mb 1.3 reads only CPUID. An error message would do, but the SSE functions work there, so
`initialize_manager` selects them when `__builtin_cpu_supports`, which checks XCR0, denies AVX. It selects AVX2 when only the AVX-512
registers are disabled; that branch has never run, because QEMU does not emulate AVX-512. `core/avx_disabled_crashes` dies with
SIGILL with 0.3.0, and now gets its acknowledgment.

**Threads.** `std::thread` and `std::async` throw at the limit, and only the dialer caught that. A node needs 12 threads or more.

| Option | Result |
|---|---|
| Return a `Result` from each of about ten call sites | Several are constructors, and the next new thread would abort again |
| Catch in `main` | Misses other threads, and unwinds through objects that running threads use |
| A terminate handler (chosen) | Covers every thread, and exits with code 1 without unwinding, which the nodes tolerate as a crash |

Other exceptions still abort. The library installs no handler; the dialer, which it starts, returns an error.
`core/thread_limit_aborts_nodes` fails each thread of a memory node and of a replica in turn. With 0.3.0, 9 of the memory node's 11
cases aborted.
