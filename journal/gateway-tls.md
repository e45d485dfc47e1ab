# TLS at the gateway

Passwords and orders crossed the network in plaintext, or through a proxy that hid every member's address.

| Option | Verdict |
|---|---|
| The cluster's own record layer | Only TLS 1.3 with one cipher. Members bring their own libraries, so it is plain OpenSSL |
| OpenSSL on the socket | Two reads for each record, or read-ahead that epoll cannot see. It also loses the receive timestamp |
| OpenSSL between two memory buffers | Chosen. A round still makes one read and one send, and the socket's limits and close are the same code for both |

Only the chosen one was built. The handshake happens inside the first reads, on the main thread, which already kept unauthenticated peers from the workers.
Renegotiation is off because it would run on a worker.

One Python member with one order in flight, memory durability and an RSA-2048 certificate; three alternating runs of 1.5 s on a quiet shared machine, in µs.
The figures include Python's own TLS.

| | p50 | p99 |
|---|---|---|
| Plaintext | 156, 158, 160 | 452, 482, 448 |
| TLS | 183, 177, 198 | 639, 592, 645 |
| TLS, beside four processes that made 230 handshakes a second in all | 188, 192, 196 | 636, 648, 711 |

TLS at peak was not measured, because the benchmark's members speak only plaintext.

## Early orders

An order before Login Accepted must reject the login, also if only a part of it has arrived. With TLS, that part can be inside OpenSSL.
`SSL_has_pending` is not enough: it is false when exactly the five bytes of a record header have arrived. The codec also asks for the
state of the record layer, and `rejectEarlyOrderInPartialTlsRecord` splits a record at 3, 5 and 10 bytes.

## Other protocols

`GET ` reads as a SoupBinTCP packet of 18,245 bytes, and a TLS ClientHello as one of 5,635, so such a peer waited 30 s without a log line.
The third byte is a packet's type, and only three types can precede a login.
