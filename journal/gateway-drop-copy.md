# The drop copy

A firm's risk system needs the orders, fills and session events of its own clients. The feed had all slots, or one client's fills.

## Numbering

SoupBinTCP numbers are implicit and dense, and a member must be able to continue on any gateway. So a filtered stream needs a count from an agreed
start, and drop copies are added while the venue runs. Only the chosen option was built.

| Option | Verdict |
|---|---|
| Filter the live feed, and put the start slot in the session name | No stored state, but resuming replays the whole session, and fails once retention has passed its start: after 25 s at peak with 1 GiB |
| Store every client's orders and events, and merge on reading | Any list works at once. The index grows from 12 to about 100 bytes an order, also in a gateway without a drop copy |
| One more stream in the clients' index | Scales to thousands. A new one cannot get its history without rewinding that index, which ends every connection with fills; one that is removed and added again has a gap |
| An index for each drop copy | Chosen. It reuses the table, the file and the readers, has its own position, and fails alone |

The cost is one subscriber each, which for the clients' index is about half a core at peak. Hence the limit of 16.

## Session events take no slot

A restart by slot delivers the events after that slot again, and fails if retention has removed the idle batches since. So the file also stores the
subscriber's count of delivered batches. The index pauses only after a slot, so at the end of a round either a slot was last or the batch is
complete, and no event is stored twice. The file stores the batch of the last event too: a restore can abandon events and no slot
(`gateway/drop_copy_ends_at_restore`).
