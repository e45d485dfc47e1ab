# Thousands of `AsyncClient`s in one process did not connect

An independent tester (a model) saw once that 5,000 clients had not connected after 170 s, and took 2.1 GB.

## Cause

Each client parsed the cluster file, whose size grows with the number of clients, and had its own poller with its own thread.

## Fix

The clients of a process share the parsed file, and those of an event loop share one poller. A client with an event adds its key to a set, so a poll
runs the Python code of those clients only.

The file has 5,000 clients in every row. Each is one run. The rows after the fix ran on 32 cores at a load average of about 150, so only their
memory and threads compare with the first.

| Version | Clients | Constructed | All ready | Memory | Threads |
|---|---|---|---|---|---|
| 0.3.0 | 1,000 | 13 s | | 754 MB | 1,001 |
| Fixed | 1,000 | 2.1 s | 6.0 s | 107 MB | 2 |
| Fixed, `should_share_links` | 2,000 | 4.8 s | 9.4 s | 80 MB | 2 |
| Fixed, `should_share_links` | 5,000 | 6.7 s | 25.5 s | 151 MB | 2 |

## What remains

[A later entry](python-speed.md) examines and fixes this.

Another run with 5,000 clients under that load had not connected when its 60 s timeout passed. In the run of the table, the process got half a core,
and the count of ready clients stayed at 126 for 6 s. Requests that time out behind the thread's own backlog may be the cause; that was not examined.
