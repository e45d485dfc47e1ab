# Compile time

A release build of `308cd93` took 76 minutes of CPU, and CI builds the code three times and lints it once. A scenario file took 25 s.

## Where the time went

`-ftime-trace` on `read_scenarios_test.cpp` showed 70% in the front end. The largest single item was not a third-party header: `FENCELINE_FIELDS` defined
two plain member functions per struct, so every file instantiated 250 to 300 `std::tuple` types, and encoded about five of them.

## Options

CPU seconds of GCC for one file, one run each, side by side on a lightly loaded machine.

| | `replica_core.cpp` | `read_scenarios_test.cpp` | Taken |
|---|---|---|---|
| Before | 12.4 | about 22 | |
| `tie_fields` as a template | 10.3 | | yes |
| and precompiled third-party headers | 8.4 | 14.3 | yes |
| and `-O1` for test code | | 12.1 | yes |
| `-Og` instead | | 10.6 | no: the linker can select a test's copy of an inline function for the cores too |
| `-O1` with the simulator's and the cores' headers precompiled | | 10.4 | no: 22 s and 430 MB after each edit of any core header |
| `--param ggc-min-heapsize` of 2 GB | 8.2 | 12.3 | no gain |

Under load, the result against `308cd93` side by side was 17.9 s against 28.8 s for that scenario, 2.2 against 3.4 for `opening_signer.cpp`, and 14.4 against 18.9 for
`cli/status.cpp`. A whole build took 69 minutes of CPU at a load of about 50 on 32 cores, so it cannot be compared with the 76, and no build on an idle machine was timed.

The wrong guess was that hiding the cores behind the simulator's interface would make a scenario compile in a few seconds. With every header already parsed, the file still takes 10 s:
4 s instantiate templates, and 6 s generate code. Hiding the cores would still spare the rebuild after an edit of a core's header, and is not done.

## Precompiled headers beside ccache and clang-tidy

CMake's `REUSE_FROM` names the header by its path. clang-tidy then finds GCC's `.gch` beside it, and ccache hashes that file. GCC also finds a `.gch` through the include
path, where neither tool looks, so both see the text. At `-O1`, GCC 12 reports a false overflow for `std::string(8000, 'x') + "\n"`, so three warnings of the optimizer
are off in test code, which ASan covers.

## clang-tidy

Version 14 matches every check against every declaration of the system headers, and then discards 42,000 findings a file.

| CPU seconds | `replica_core.cpp` | `read_scenarios_test.cpp` |
|---|---|---|
| clang-tidy 14 | 18.0 | 25.5 |
| with huge pages for `malloc` | 17.0 | |
| clang-tidy 22, which skips system headers | 10.2 | 16.9 |
| 14 with a plugin that sets the traversal scope | 10.9 | 16.6 |

Version 22 brings new findings all over the code, so the plugin in `tools/lint` was chosen. With all `readability`, `modernize` and `misc` checks on `wait_tracker.cpp`, it gives
the same 24 findings as without it. `scripts/lint` first requires a planted finding, so a plugin that hid everything would fail.
