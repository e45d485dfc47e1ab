# Which login owns an account

## The problem

Release 0.3.0 let a member send orders directly behind its Login Request. A login that had waited somewhere, in a paused gateway, a proxy
or a retransmission queue, could therefore bring orders that the member had since resent elsewhere. To stop that, the gateway tried to
date each login and to let only the newest open a session. Twenty-two journal entries each added a patch to that rule: kernel receive
timestamps, the age of the TCP handshake from `tcp_info`, the SYN-ACK retransmission schedule, 120 s for a SYN cookie, a check that
the member's TCP had acknowledged Login Accepted, a 16 MiB buffer in which a FIN could arrive, and a rule for "the orders have stopped
arriving". Six known issues remained. Half repeated orders, and half rejected the only live login.

## Why no dating can work

Take a proxy in front of gateway 1, and a member that also uses gateway 2.

| | Execution A | Execution B |
|---|---|---|
| Time 0 | The member sends a login to the proxy, which stalls | Nothing |
| Time 1 | The member gives up, and logs in on gateway 2 | The member logs in on gateway 2 |
| Time 2 | The proxy connects to gateway 1, and forwards the login but not yet the close | The member loses gateway 2, and logs in through the proxy |

Every gateway, replica and memory node gets the same bytes at the same times. In A the login is stale, and in B it is the member's only one.
So the gateway must accept it, and the only question is what a stale login can cost.

## Options

| Option | Verdict |
|---|---|
| More exact dating | Impossible, as above |
| Drop early orders, and accept the login | Orders have no numbers on the wire, so the member would match each later answer with the wrong order |
| Hold early orders until the member shows life after Login Accepted | A heartbeat that the member sent earlier looks the same. It also keeps the buffer |
| An option that allows early orders | It would bring back the duplicates for whoever sets it |
| Reject a login that an order has followed | Chosen. SoupBinTCP already requires the wait, and the npm client obeys it |

A member that waits sends its first order in answer to Login Accepted, which follows the opening in the log. So each order is newer than the
fence of all earlier sessions. A stale login then carries no order. It can still end a connection, and the member logs in again.

The gateway cannot detect an early order that the network delays until after Login Accepted while it lets the login pass: those are
the bytes of a member that answers promptly. A member that breaks the protocol is rejected at nearly every login, so it does not reach production.

## Details

- The gateway reads the socket directly before it creates the session, and directly before Login Accepted.
- It waits for the rest of an incomplete packet. Two bytes of length do not show whether a heartbeat or an order follows.
- A Logout Request behind the login still works as before. It carries no order, and scripts use it to ask for the next sequence number.
- `PendingLogins` stays. It uses the order of arrival at one gateway, and no clock. Without it, a retry could be ended by the member's own
  earlier attempt whenever both wait in one gateway (`gateway/queued_old_login_beats_newest`).
- A session now gets the whole 5 s from its creation. That replaces the rule that none starts in the last 2 s of a login.

## Tests

`gateway/early_order_rejects_login`, `gateway/stale_login_costs_no_order` and `gateway/fast_clock_rejects_newest_login` fail with the programs of 0.3.0.
Five other expected failures are now ordinary tests. The tests of stale logins with early orders are unchanged, except that four variants
which differed only in a wrong clock or in SYN cookies are deleted: the gateway no longer reads either.

The members of `fenceline-bench`, of the black-box recorder and of `tools/interface_bench` already waited for Login Accepted.
Nassau was not run, because Debian, npm and conda-forge do not carry it.
