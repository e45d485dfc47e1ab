# Login Accepted counted orders that were never delivered

## How it showed

A review found it. After a crash, the next session reads the account's last order to learn its number. If retention has removed that order, the log has only a
bound, which also counts void slots. The gateway stated the bound in Login Accepted. A member resends from that number, so it omitted one order
for each slot that a lying ingress had made void. `gateway/login_counts_undelivered_orders` reproduces it with `fenceline-faulty`.
In one run with 0.3.0, the account had 15 delivered orders, and Login Accepted stated 17 instead of 16.

## Options

| Option | Verdict |
|---|---|
| Keep the bound, and answer the skipped numbers with `J` | Needs the exact count as well, and the documented steps never read those answers |
| Make the bound exact in the state machine | It cannot decrypt, so it does not know which slots are void |
| Reject whenever the order is unreadable | An account that is idle for longer than the retention, after a crash, would be closed for good |
| Ask the index, and reject only if it lacks the order too | Chosen |

The index has read every slot from its first on, so any answer in it ends at the account's last order. The library gained `set_last_order_number` to continue from there, and
the next clean close stores the exact number in the log again.

The rejection needs a way out, or the loss of all indexes would still close the account. A login that requests exactly the bound plus one is accepted:
that member says that it has answers up to the bound, so nothing is skipped. A stock client that was up to date does this by itself.

Streams with messages keep the bound if the index lacks the order. They state no count of orders, and start after everything that the index lacks.
