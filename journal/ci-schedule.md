# The schedule of the tests

`scripts/test` took 42 minutes, ran its stages one after the other, and stopped at the first failure.

## Measurements

| At `308cd93`, on a loaded machine | Sum of durations | CPU |
|---|---|---|
| 336 regression tests | 5,740 s | 9,800 s |
| simulation and scale | 1,340 s | about the same |
| 66 mutants, each with its unchanged test | | 2,700 s |

Most regression tests use about one core, but CTest reserved four for each. About 25 use 3 to 16. So the tests with real processes left most cores idle, while the builds and
clang-tidy used all and waited for nothing.

## Options

| Option | Verdict |
|---|---|
| Disjoint cores for tests and builds | Not tried. Each side idles when the other is behind, and the programs size their threads by the cores that they see |
| `SCHED_IDLE` for everything that judges no real time | Chosen. A waking test process preempts it at once |
| Shorter real timeouts | Not done. They are part of what a fault test checks, and the longest test, of 130 s, is hidden by starting it first |
| All 331 controls in each run | They would about double the regression stage |

`SCHED_IDLE` does not protect shared caches or the disk. The tests whose verdict depends on the cores' speed therefore run last and alone. `core/recent_read_waits_for_few_old_reads` joined
them after it failed beside other builds. By the measured durations and the weights in `schedule.cmake`, the regression stage takes 550 s and the load stage 160 s.

## Controls

The control of a known issue shows that its failure comes from the trigger, so it runs always. A fixed bug's test passes with the trigger, and its control adds less, so an eighth of
those runs each day. Selecting by the commit would run other tests in CI than the author ran before the last small commit.

## Mutants

The runner rebuilt a copy of the sources for one mutant after the other. It now compiles only the objects that depend on an edited file, and links them ahead of the release build's
archives, for all mutants at once. Its first run found two survivors, which nobody had noticed because CI did not run them:

- `window_never_grows`: the mutated backlog drains in exactly the allowed 3,000 ms.
- `timeout_grows_in_outage`: its scenario passes with the mutant. The cause was not traced.

Each now names a unit test of its rule, which was seen to fail with the mutant. The scenarios stay.

## Ceilings

An expected failure was green however bad the result. Each now states the worst result that its issue explains. A ceiling on real time is up to twice the measured wait, since
it must hold on a loaded machine. A test of a state requires exactly the known symptom, and a cluster that still commits.

Two tests had hidden the size of their bug by stopping early. In `network/many_readers_fill_downlink` an order waits 35 to 52 s, and the test gave up at 5 s.
`SlowRecoveryAtScale.SessionsOpenOnALossyNetworkWithShortTimeouts` stopped at its first slow seed; 25 of its 500 are slow.

The review of `core/outage_backlog_expires_leases` asked that the log have no `lease_expired` close. Retention removes that part of the log within seconds, and can outrun a subscriber.
The test reads the replicas' count of open sessions instead. An expiry closes all 600 leased sessions of a process, whatever its clients report.

## The first full run

On 32 cores, with a compiler cache that held part of the release and ASan builds, the run took 1,590 s, which misses the 25 minutes. Other builds and tests ran beside it for
part of that time, and a cold machine is unmeasured. The lane of the sanitizers' builds decides the length: ASan 798 s, TSan 351 s, then the format and 193 s of clang-tidy.
The load tests follow with 160 to 200 s. Alone, `release` takes 105 s and `simulation` 16 s.

The run found faults in the schedule itself: two stages wrote one list of tests at once, clang-tidy lacked a generated header, and the control of
`core/outage_backlog_expires_leases` cannot run beside builds.

## Cheaper sanitizer builds

A new machine needs 1,910 s. Its ASan build takes 818 s and its TSan build 384 s, while other stages share the cores. These are seconds of CPU for one compilation with Clang 14, in one run each on a loaded machine:

| Flags | `client_core.cpp` | `memory_core.cpp` | `lease_scenarios_test.cpp` | `read_test.cpp` |
|---|---|---|---|---|
| The `asan` preset | 14.7 | 24.0 | 40.4 | 20.8 |
| Without the fuzzers' counters | 13.7 | 22.9 | 38.9 | 20.4 |
| `-fsanitize-trap=undefined` | 12.7 | 21.4 | 37.4 | 18.5 |
| Fast instruction selection and register allocation | 12.7 | 21.4 | 36.0 | 18.8 |
| Without UBSan | 8.5 | 12.7 | 27.6 | 15.5 |
| `-O0` | 7.9 | 13.3 | 23.3 | 10.4 |

None was adopted. Traps lose UBSan's messages, and the last two rows lose checks or run time: `-O0` for the tests alone would save an estimated 100 s, but their
objects grow fourfold, and the linker then prefers their unoptimized copies of inline functions. Half of the time remains at `-O0`, so unity builds, which instantiate each template once, are the next
candidate. They need unique names in all anonymous namespaces of a module.

## The tests with tens of thousands of sessions

The scripts in `tests/regression/limits` end in a collapse when the cores are short, so their results are not proportional to the machine's speed.
At a load average of 120 to 200 on 32 cores, three controls failed, and waits of 7 to 12 s became 25 to 40 s or more. They therefore run in the `load` stage.

Reserving 16 cores each was not enough. The control of `restart_of_replicas_stalls_many_sessions` waited 9.0 s beside its own test at a load average that started at 25,
and 1.0 and 2.0 s without it at about 75. The shared resource was not found. These tests now run alone, which is estimated at five minutes. Their ceilings require a recovery within the observation, about five times the usual wait.
