# Directories and namespaces

## Problem

Three directories held several jobs each: `src/sequencer/` had 81 files, `src/client/` 68 and `src/memory/` 60. `session/` declared its
names in `sequencer`, and `learner/` in `consensus`, so the client library was full of `sequencer::Entry` although it does not link the
sequencer. The ingress is about to be sharded, and moving files during that redesign would hide its changes.

## The split of the sequencer

The include graph decided the order: `sequencer` < `query` < `ingress` < `replica`. Each is its own library, so an include against that
order does not compile.

| File | First guess | Where it went, and why |
|---|---|---|
| `bundle_sender` | `ingress/` | `sequencer/`. The votes against the leader read its bundles' delays, and it calls the leader's queue directly |
| `client_wait_meter` | `ingress/` | `sequencer/`, since `leader_monitor` reads it |
| `query_relay`, `reply_sender` | `query/` | `ingress/`. They need the table of client links, which will belong to a shard |
| `client_table_test` | `tests/unit/ingress` | `tests/unit/replica`. It also uses `RegistryRequests`, and the layering refused that include |
| `record_exchange.h` | | Deleted. Nothing included it |

The client and the memory node got subdirectories of one library each, with one namespace. Their parts call each other through a shared
context in both directions, so separate libraries would need new interfaces, which is a redesign and not a move.

## Namespaces

| Option | Result |
|---|---|
| `using namespace` in each module | No edits, but a name would still not say where it is declared |
| Qualify every name that crosses a directory | Chosen. A script changed 2,300 lines in 332 files. Its only wrong edit in `src/` was a member function with the name of a free function |
| A namespace `memory_protocol` | Rejected: the memory node would qualify nearly every type. The directory became `memory/protocol/`, and is still a library of its own |

## What went wrong

All other changes to C++ were made to wait for this move. It landed an hour and a half late, and the bug fixes that waited were written
without a compiler meanwhile. The move itself took two builds. Git follows renames, so the fixes should have started on the old layout.
