# The library inside another program

The library was tested only in programs that we wrote. `tests/cluster/library_host.cpp` behaves as other
programs do. Linked with 0.1.0:

| The application | Result | Cause |
|---|---|---|
| forks, and sends in both processes | a repeated nonce, and an invalid record at the replica | both hold the session key and the TLS state |
| destroys its objects in the child | a hang | both share one epoll instance |
| uses OpenSSL first, and exits during a handshake | abort or segmentation fault | `OPENSSL_INIT_NO_ATEXIT` works only for the first caller |
| trades in an exit handler | heap corruption | `exit()` destroys `thread_local` buffers first |
| blocks SIGTERM and waits for it | killed | the background thread took the signal |
| has `fips=yes` in `openssl.cnf`, no AES-NI, or no thread left; or polls in a callback | abort | assertions on the environment, and an uncaught exception |

## Fork

- `getpid()` would cost a system call per order. A `pthread_atfork` handler increments a counter instead.
- A check in the public methods is not enough: a child that is forked in a callback returns into the round
  and would flush the parent's frames. The checks are therefore at the socket and epoll calls too.
- A fork during a handshake could copy one of OpenSSL's locks while it is held. This was argued, and 10 forks
  did not reproduce it. Background threads hold a read lock during each round, and the fork handler takes the
  write lock. An exit handler takes the same lock to stop them before OpenSSL's cleanup.
- A child's copy of a descriptor keeps a connection open, so the parent calls `shutdown` before it closes one.
- asyncio has its own epoll instance, which `remove_reader` in the child would change for the parent.

## OpenSSL

A private library context escapes the configured providers, but not `system_default`, which every new `SSL_CTX`
applies. So each parameter is set explicitly. Returning an error was the alternative, but the protocol has one
suite, and the user could have done nothing except weaken the whole system's policy.

## Names and listen addresses

`getaddrinfo` blocked the one dialling thread. With one replica's name on a silent DNS server, `submit` opened
no session in 8 s; with c-ares it finishes in 50 ms. A thread per lookup would keep NSS modules, but cannot be
cancelled, so it would delay exit. Each lookup has its own channel, so it sees a changed `resolv.conf`.

Listening on all interfaces for every remote host would be the simplest rule, but would expose the metrics of
existing nodes on their other networks. A node does so only if its advertised address cannot work.
