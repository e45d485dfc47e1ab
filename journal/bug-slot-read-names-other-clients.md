# Any client could read which client held each slot

Found by an independent reviewer (a model). The threat model documented it.

## How it showed

`read_slot` of another client's slot returned that client's identifier and the timestamp. A member could walk the log and chart each competitor's activity.

## Cause

A replica answered a `SlotQuery` with the whole `EntryRecord`, and removed only the payload.

## Options

| Option | Result |
|---|---|
| Hide the identifier in the library | Rejected. A member can run its own library |
| Blank `client` in the record | Rejected. The record also holds the client's public key, its session nonce, its sequence number, the digest chain and the positions of its previous entries. Each links slots to one client, and a field that is added later would leak by default |
| A separate answer with the entry's slot range and timestamp | Rejected. The range shows which neighboring slots share a client, and how large its entries are |
| Refuse the query | Rejected. `read_latest_slot` confirms with this query that a stated slot exists, whoever holds it |
| A separate answer with only the timestamp | Chosen |

## Fix

`AnswerBuilder::add_record` drops every record of another client before it looks at the query's type, so no answer can hold one. A `SlotQuery` gets `ForeignSlot`, which is 9 bytes.
The replicas' MACs cover the query, and so the slot. `SlotContent::client_id` is optional, and is set only for the reader's own slots.

## Cost

One answer served all pending reads of an entry. Now each slot of another client takes its own query. Reads of own slots are unchanged.

## What remains visible

A client sees the timestamp of every slot, and so the total rate of orders. Replicas know each slot's client, because they authenticate it, so a lying replica can pass that on.

## Tests

`QueryServiceTest.AnswerForAnotherClientsSlot*` checks the encoded answer, from the cache and from a replay. The simulator and the black-box checker report P7 if a read names
another client, and P4 if it denies an own slot. The tests of `fenceline read` and of Python asserted the other client's identifier before, and now assert its absence.
