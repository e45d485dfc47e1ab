# Design journal

Each file records one decision or one bug: the problem, the options with their numbers, and what failed. The files describe the code as it was
when they were written, so paths and figures can be out of date. The lists mark the superseded ones. [docs/](../docs/) describes the present.

## Decisions

### Architecture and consensus

- [One boundary for all cores, and several orders per entry](architecture.md)
- [Where Fenceline departs from its family](related-work.md)
- [Mirrored digests, and the holes found in the protocol](consensus-design.md)
- [The remote-memory interface](memory-interface.md)
- [Version 2 of the log](log-format.md)
- [Bounding the log's time](log-time.md)
- [Timeouts that do not feed on each other](timeouts.md)
- [Other shapes of the commit path](trade-offs.md)
- [Trust grants: the race, the revocation and the removal](trust-grants.md) (superseded: grants were removed)
- [The fast path on a jittery network](fast-path-under-jitter.md)
- [A saturated leader, and a liar that poses as one](saturated-leader.md)
- [Congestion at a saturated leader](congestion-control.md) (superseded in part by [ingresses](ingress.md))
- [Moved replicas and differing cluster files](replica-moves.md)
- [Directories and namespaces](source-layout.md)
- [Assertions in consensus, the learner and the session](release-assertions.md)

### Sessions and clients

- [The session protocol: departures and holes](session-protocol.md) (superseded in part by [ingresses](ingress.md))
- [Every replica is an ingress](ingress.md)
- [Session moves and the choice of ingress](session-moves.md)
- [Client design](client-design.md) (superseded in part by [ingresses](ingress.md))
- [Restart of a client](client-restart.md)
- [The client's timers under loss and distance](client-timers.md)
- [Which process of a client has the session, and what is a repeat](account-ownership.md)
- [A client's last outcomes are part of the state](last-outcomes.md)
- [Leases](leases.md)
- [The cause of a close, and a gateway's planned restart](close-causes.md)
- [Fills](fills.md)
- [What the holder of replaced replica keys can still do](key-attestation-renewal.md)
- [Shared links](shared-links.md)
- [Reconnecting thousands of clients](reconnection.md) (superseded in part by [ingresses](ingress.md))
- [Links that stay open and carry nothing](link-heartbeats.md)
- [The library inside another program](library-host.md)
- [The engine library: positions, takeover, snapshots and timers](engine-library.md)
- [Rate limits and suspensions](rate-limits.md)
- [Named subscribers, and rotation of the stream key](stream-key-rotation.md)

### Speed

- [The baseline](baseline.md)
- [Where the time goes](time-budget.md)
- [2,000,000 orders a second from 10,000 sessions](two-million.md)
- [The remaining latency gaps](latency-gaps.md)
- [The cost of applying an entry](apply-path.md)
- [The cost of an order in the client, and in the benchmark](client-cost.md)
- [Ingress shards](ingress-shards.md)
- [The leader's threads](leader-threads.md) (superseded in part by [shards](ingress-shards.md))
- [Who gets a report at once, and where the node links run](report-pacing.md)
- [Spare followers](spare-followers.md) (superseded by [report pacing](report-pacing.md))
- [Placement, threads and bursts on one machine](placement.md)
- [When and where threads poll](busy-polling.md)
- [The socket layer](socket-layer.md)
- [The record layer](record-layer.md)
- [Datagrams between client and ingress](datagrams.md)
- [Datagrams between nodes](node-datagrams.md)
- [A prefaulted heap](heap.md)
- [Keeping RSS flat across failovers](heap-growth.md) (superseded by [the heap](heap.md))
- [Large orders](large-orders.md)
- [The speed of the Python package, and of connecting thousands of clients](python-speed.md)
- [The ingresses on separate machines](ingress-on-separate-machines.md)

### Overload, failover and reads

- [Overload and escalation](overload.md) (superseded by [ingresses](ingress.md))
- [Draining the backlog of an outage](outage-backlog.md)
- [The gap at a failover](failover-gap.md)
- [The waits of 5 to 8 s in random runs](slow-recoveries.md)
- [Reads and restarts behind a backlog](reads-behind-a-backlog.md) (superseded in part by [ingresses](ingress.md))
- [Reads of old slots starved](history-lookups.md) (superseded in part by [the index](batch-index.md))
- [Reading old slots through an index of batches](batch-index.md)
- [Subscriber replay rate](subscriber-replay.md)
- [Replaying on several threads](parallel-replay.md)

### Storage and recovery

- [Disk writes](disk-writes.md)
- [Whole pages, and a mark that knows its boot](whole-pages.md)
- [Recycling segments without zeroing them](segment-recycling.md)
- [The history index in the manifest](index-pages.md)
- [Recovery and the history commands](disk-recovery.md)
- [When a restarted memory node may vote](memory-rejoin.md)
- [One rolled-back disk in a restart of the site](rolled-back-disks.md)
- [A copy of a store beside its original](copied-stores.md)
- [A store of release 0.2.0 does not state its durability](durability-of-old-stores.md)
- [Evidence before deletion](deletion.md)
- [Backup, verification and deployment of the stored history](history-tools.md)
- [History generations](history-generations.md)
- [Slots that `accept-loss` cannot prove committed](unproven-slots.md)
- [Telling lost history from expired history](lost-or-expired-history.md)
- [Knowing whether the operator's log is complete](operator-log-baseline.md)

### Mirrors, sites and upgrades

- [Mirrors: consumers that do not load the commit path](mirrors.md)
- [The archive, its hold on retention, and restores to a point](archive.md)
- [The standby site: its cluster file, its lag and `promote`](standby-site.md)
- [Fencing the old site, and following a promotion](site-fence.md)
- [Membership per generation](membership-per-generation.md)
- [One format number, and fields that name their first format](format-numbers.md)
- [Rolling upgrades, and a next release to test them with](rolling-upgrades.md)

### The gateway

- [The gateway](gateway.md)
- [Which login owns an account](gateway-logins.md)
- [The gateway's latency at peak](gateway-latency.md)
- [TLS at the gateway](gateway-tls.md)
- [A bound on concurrent password guesses](gateway-password-guesses.md)
- [The drop copy](gateway-drop-copy.md)
- [Feed logins behind the shared buffer](gateway-feed-history.md)
- [Serving messages after retention has run](gateway-index-copy.md)
- [A hung member behind its own backlog](gateway-hidden-heartbeats.md)
- [The gateway's index after a restore](gateway-index-truncation.md)

### Monitoring

- [One definition of health](health.md)
- [Naming what a slow commit waited for](slow-commits.md)

### Testing

- [The simulator, the lying replica and the mutants](simulator.md)
- [Making the model small enough to search](model.md)
- [Making liveness failures visible in the simulator](liveness-targets.md)
- [One definition of P5](judging-availability.md)
- [The benchmark and the real-process fault tests](benchmark-harness.md)
- [The check on separate machines](multi-machine.md)
- [The independent check of release 0.4.0](final-check-0.4.0.md)
- [The main job for 70 minutes](seventy-minutes.md)
- [Review of the source](review.md)
- [The second search for lost orders and wrong answers](second-review.md)
- [Review of changed tests](changed-tests.md)
- [The schedule of the tests](ci-schedule.md)
- [Intermittent test failures](ci-intermittent-failures.md)
- [An audit of the real-process tests](ci-test-audit.md)
- [Compile time](compile-time.md)

### The rules of release 0.5.0

- [A rolling upgrade with the programs of 0.4.0](upgrade-check-0.5.0.md)
- [A seeded test of operator workflows](operator-workflows.md)
- [Testing every alert rule in every environment](alert-rule-matrix.md)
- [Which gaps an archive may have](archive-gaps.md)
- [Three failures of the engine library that stay limits](engine-limits.md)
- [When a gateway may delete its index](gateway-index-deletion.md)
- [How far the gateway reads ahead](gateway-read-ahead.md)
- [H3 stays: a restarted site waits for its standby](limit-restarted-site-waits-for-standby.md)
- [What a mirror may delete, skip and report](mirror-evidence.md)
- [What a mirror's key may do](mirror-grants.md)
- [One inventory and one planner after a loss](one-planner.md)
- [What a planned promotion requires before it seals](promotion-preconditions.md)
- [Who sends a Python client's orders at the end of the program](python-exit.md)
- [How a restore ends exactly where it says](restore-end.md)
- [The operator's settings travel with the generation](settings-across-generations.md)
- [What may decide that a client started before a resumption, or before another process](start-evidence.md)

## Bugs

- [A1: an old backup shortened the survivor's history](bug-a1-old-backup-overrides-survivor.md)
- [A10: a bad sector was never repaired](bug-a10-medium-error.md)
- [A11: `accept-loss` reported damaged slots as kept](bug-a11-damaged-survivor.md)
- [A12: no backup while the last node was down or restarted](bug-a12-backup-with-node-down.md)
- [A13: `restore` accepted an unfinished backup](bug-a13-restore-of-partial-backup.md)
- [A2: a repeated `accept-loss` gave up intact history](bug-a2-interrupted-accept-loss.md)
- [A3: a backup beside a stale node omitted retained slots](bug-a3-backup-with-stale-node.md)
- [A4: a partial backup hid the survivors' older history](bug-a4-partial-backup.md)
- [A5: transient read errors dropped history](bug-a5-transient-read-errors.md)
- [A6: read errors during a start discarded the store](bug-a6-read-errors-at-start.md)
- [A7: a change of the durability let unsynced disks vote](bug-a7-durability-switch.md)
- [A8: a node without manifests kept only the newest interval](bug-a8-lost-manifests.md)
- [A9: after a shutdown, an age rule removed most history without `--force`](bug-a9-age-rule-after-shutdown.md)
- [The example engine failed when a restore abandoned a close in a quiet period](bug-abandoned-close-after-quiet-period.md)
- [Abandoned copy files stayed without a retention rule](bug-abandoned-copy-files-stay.md)
- [After an abandoned promotion, `accept-loss` refused at the active site](bug-abandoned-promotion-blocks-accept-loss.md)
- [Abandoned reads caused a false "not committing"](bug-abandoned-read-reports-not-committing.md)
- [A mirror's restart made a gateway discard its index](bug-absent-mirror-resets-index.md)
- [`accept-loss` exited 0 although the only copy of the history was unreadable](bug-accept-loss-hides-read-error.md)
- [In generation 0, `accept-loss` ignored the loss of old history](bug-accept-loss-ignores-first-generation-gap.md) (superseded)
- [At a promoted site, `accept-loss` left kept history on a mirror that the nodes did not know](bug-accept-loss-relies-on-unknown-mirror.md)
- [`accept-loss` repeated a superseded revocation](bug-accept-loss-repeats-old-revocation.md)
- [`accept-loss` decided whether history was lost without asking the mirrors](bug-accept-loss-trusts-rebuilt-nodes.md)
- [`admin` did not name full disks](bug-admin-hides-full-disks.md)
- [No alert fired when service discovery removed a cluster's targets](bug-alerts-miss-removed-targets.md)
- [One cluster silenced the alerts of another, and no rule covered the gateway](bug-alerts-mix-clusters.md)
- [`--absent-disks-are-erased` dropped a survivor that answered](bug-answering-survivor-dropped.md)
- [A new archiving mirror never started once all nodes had been filled by a backfill](bug-archive-never-starts-after-backfill.md)
- [An archive's hold advanced over history that the archive lacked](bug-archive-not-contiguous-from-hold.md)
- [One damaged checkpoint on the mirror's disk stopped archiving](bug-archiver-stuck-on-damaged-checkpoint.md)
- [Thousands of asyncio reads slowed each other down](bug-async-reads-wake-at-every-poll.md)
- [B1: an abandoned login committed its orders](bug-b1-abandoned-login.md) (superseded)
- [B10: clocks of replaced or stopped replicas still counted](bug-b10-obsolete-clock-statements.md)
- [B11, the gateway: a member's fills were spliced after a restore](bug-b11-fill-feed-spliced.md)
- [B11: a subscriber joined the session events of two histories](bug-b11-session-events-spliced.md)
- [B12: a refused order was delivered after a restore](bug-b12-refused-order-delivered.md) (superseded)
- [B13: a closed client or a rejected login superseded the live trader](bug-b13-closed-client-supersedes-trader.md)
- [B14: orders after an outage were dated at its start](bug-b14-stale-timestamps-after-outage.md)
- [B15: a slot read reported an addressed message as an order](bug-b15-message-read-as-order.md)
- [B16: a valid key was reported as revoked in an outage](bug-b16-valid-key-reported-as-revoked.md)
- [B17: an idle, superseded client's order stayed unknown](bug-b17-order-of-idle-client-stays-unknown.md)
- [B18: `accept-loss` denied a loss, or shared too few slots](bug-b18-wrong-loss-reports.md)
- [B19: the first retained slot was invalid or unreadable](bug-b19-first-retained-slot.md)
- [B2: orders committed unanswered before `first_slot`](bug-b2-future-first-slot.md)
- [B3: a flipped bit in the gateway's index became an answer](bug-b3-index-damage.md)
- [B4: `submit` in `on_outcome` raised for orders that committed](bug-b4-python-submit-in-callback.md)
- [B5: a caught `KeyboardInterrupt` made a subscriber skip slots](bug-b5-python-interrupt-skips-slots.md)
- [B6: back-pressure reordered asyncio calls, and cancellation dropped an order](bug-b6-async-back-pressure-order.md)
- [B7: re-keying re-enabled a revoked key, and `add-client` replaced keys unasked](bug-b7-rekeying.md)
- [B8: live sessions expired whenever the renewer stalled](bug-b8-renewals-depend-on-one-session.md)
- [B9: the second cluster of a poller got no renewals](bug-b9-one-lease-for-two-clusters.md)
- [H1: after a promotion without a fault, reads of older slots waited up to 11.7 s](bug-backfill-waits-for-stale-summaries.md)
- [An outage closed a live member, and a hung one traded for 30 s](bug-backlog-closes-live-member.md)
- [Retention outruns the acknowledgments of an outage's backlog](bug-backlog-outruns-retention.md)
- [`backup` exited 0 without the acknowledged orders, and three faults near it](bug-backup-without-majority.md)
- [An invalid packet dropped the valid orders before it](bug-bad-packet-drops-earlier-orders.md)
- [A gateway with a blocked main thread was healthy](bug-blocked-main-thread-reports-healthy.md)
- [A burst of many clients collapsed on a slow uplink](bug-burst-collapses-with-many-clients.md)
- [C1: reads blocked their session, and a stall at peak sustained itself](bug-c1-reads-block-the-session.md)
- [C10: a running gateway forgot the nodes' new hosts](bug-c10-gateway-forgets-new-hosts.md)
- [C11: retention needed three peers where two survived](bug-c11-retention-with-two-survivors.md)
- [C12, orders: a burst on a slow uplink was sent up to eight times](bug-c12-order-burst-on-slow-uplink.md)
- [C12: subscribers on a shared link replayed nothing](bug-c12-replay-livelock.md)
- [C13: a wave of feed logins was rejected](bug-c13-feed-logins-rejected.md)
- [C14: a failed `replace-replica` was half applied later](bug-c14-half-applied-replacement.md)
- [C15: raised timeouts kept faulty leaders for too long](bug-c15-slow-leaders-in-a-row.md)
- [C16: a hung member with backed-up input never timed out](bug-c16-hung-member-never-times-out.md)
- [C17: an idle client missed its close when its ingress restored a checkpoint](bug-c17-restore-skips-session-close.md)
- [C18: `catch_up` never ended for a consumer that pauses](bug-c18-catch-up-under-back-pressure.md)
- [C19: a changed `segment_bytes` stopped trading](bug-c19-changed-segment-size.md)
- [C2: the leader kept a fast path that its third replica could not decide](bug-c2-fast-path-starves-replica.md)
- [C20: the example engine's standby exited instead of taking over](bug-c20-engine-takeover-after-retention.md)
- [C21: a name with two addresses cut a node off](bug-c21-name-with-two-addresses.md)
- [C3: a duplicate process resigned for the real replica](bug-c3-resignation-of-duplicate.md)
- [C4: a node that had been stopped overflowed its disk](bug-c4-restart-fills-disk.md)
- [C5: a full node neither expired history nor took a rule](bug-c5-full-disk-reserve.md)
- [C6: one node with an old checkpoint hung readers and rebuilds](bug-c6-stale-checkpoint.md)
- [C7: a subscriber that reached four healthy nodes got nothing](bug-c7-subscriber-stalls-on-backup-path.md)
- [C8: with f = 0, an isolated replica took the leadership and kept it](bug-c8-isolated-leader.md)
- [C9: old entries were found one replay at a time](bug-c9-one-replay-per-old-entry.md)
- [`AWS_CA_BUNDLE` did not replace the system's roots](bug-ca-bundle-adds-to-system-roots.md)
- [An order from a slow callback timed out after 0 ms](bug-callback-order-times-out-at-once.md)
- [CPU quotas of cgroup v1 were ignored](bug-cgroup1-quota-ignored.md)
- [Without direct I/O, recovery took cached pages for durable ones](bug-clean-pages-pass-for-durable.md)
- [U12: a client that started after `resume-client` was refused as stale](bug-client-after-resumption-refused-as-stale.md)
- [A clock step made a client yield to its dead predecessor](bug-clock-step-blocks-resumption.md)
- [A closed session failed to resume in an idle log](bug-closed-session-not-resumed-in-idle-log.md)
- [`set-retention` succeeded on the replaced site](bug-commands-reach-replaced-site.md)
- [Consumers locked the operator out of the mirrors](bug-consumers-take-all-mirror-links.md)
- [A forward step of three replicas' clocks revives an old login](bug-corrected-replicas-repeat-orders.md) (superseded)
- [SIGILL without AVX, and an abort at the thread limit](bug-crashes-at-system-limits.md)
- [D1: `status` counted partitioned nodes](bug-d1-status-counts-partitioned-nodes.md)
- [D10: the feed accepted another cluster's session name](bug-d10-feed-wrong-session.md)
- [D11: two engines printed different digests for one slot](bug-d11-engine-digest.md)
- [D2: everything said "committing" while nothing was acknowledged](bug-d2-committing-without-acknowledgments.md)
- [D3: a feed-only gateway was healthy without a cluster](bug-d3-feed-gateway-health.md)
- [D4: a dead first name server locked out the operator](bug-d4-dead-name-server.md)
- [D5: concurrent `admin` commands overwrote each other](bug-d5-concurrent-admin-commands.md)
- [D6 and T1: `verify` passed a damaged disk and failed a healthy node](bug-d6-verify-exit-code.md)
- [D7: `vote-from-disk` and `set-retention` exited 0 after a refusal](bug-d7-memory-commands-exit-zero.md)
- [D7: `transfer-leadership --to` exited 0 for another leader](bug-d7-transfer-leadership-exit-code.md)
- [D8: read-only clients evicted the trader's links](bug-d8-readers-evict-the-trader.md)
- [D9: `tail` timed out in history without orders](bug-d9-tail-timeout.md)
- [One damaged message made a gateway delete all counts](bug-damaged-chunk-deletes-intact-counts.md)
- [`restore` did not check mirrored history](bug-damaged-copy-file-is-restored.md)
- [A damaged, full node took no retention rule](bug-damaged-full-node-refuses-retention.md)
- [A deferred trim needed a replica again](bug-deferred-trim-needs-replica.md)
- [A destroyed client's leased session opened late and stayed open](bug-destroyed-client-session-stays-open.md)
- [`vote-from-disk` let a former store vote beside a witness](bug-disk-vote-confirms-former-store.md)
- [`vote-from-disk` exited 1 although it had resumed trading](bug-disk-vote-fails-after-success.md)
- [Peers confirm a former store after `vote-from-disk` on another host](bug-disk-vote-leaves-no-witness.md) (superseded)
- [`vote-from-disk` exited 0 while the node still abstained](bug-disk-vote-of-abstaining-node.md)
- [Orders wait 6 s behind two hung replicas if all hosts are 140 ms apart](bug-distant-nodes-hung-replicas.md)
- [Followers tolerated a leader that skipped distant memory nodes](bug-distant-nodes-starve-subscriber.md)
- [An older login on a distant gateway ended the newer one](bug-distant-old-login-supersedes-newer.md) (superseded)
- [A downstream mirror deleted intact history at its upstream's gap or limit](bug-downstream-mirror-follows-gap.md)
- [A restore drill reached production through the operator's log](bug-drill-operator-log-reaches-production.md)
- [E1: five seeds reported gaps and wrong resumptions after a restore](bug-e1-checks-across-generations.md)
- [E10: two liars among the first three clocks held the time back](bug-e10-liars-among-first-clocks.md)
- [E11: orders wait over 5 s on small machines (open)](bug-e11-small-machines.md)
- [E12: orders wait over 5 s under packet loss](bug-e12-lossy-network.md)
- [E13: packet loss stalls orders where BBR is not permitted](bug-e13-cubic-under-loss.md)
- [E14: eight seeds waited 5.2 to 7.4 s](bug-e14-slow-recoveries.md)
- [E15: an opening did not try the only read set that all witnesses reach](bug-e15-common-read-set.md)
- [E16: accepted orders wait over 5 s beyond capacity (open)](bug-e16-accepted-orders-beyond-capacity.md)
- [E17: clients wait over 5 s while all disks are slow (open)](bug-e17-slow-disks.md)
- [E18: a gap that a majority had removed kept a node unhealthy](bug-e18-gap-below-retention.md)
- [E19: retention freed nothing on full disks](bug-e19-retention-frees-nothing.md)
- [E2: a registry change that is pending during `accept-loss`](bug-e2-pending-registry-change.md)
- [E20: a full disk or retention stops the gateway's index (partly fixed)](bug-e20-gateway-index-unavailable.md)
- [E21: a read of a slot that only stalled nodes hold](bug-e21-read-behind-stalled-nodes.md)
- [E22: load deposes a correct leader (partly open)](bug-e22-correct-leader-deposed.md)
- [E23: a lying leader delays clients by over 10 ms and stays (open)](bug-e23-leader-delays-clients.md)
- [E24: memory across failovers (growth not reproduced)](bug-e24-memory-across-failovers.md)
- [E25: memory nodes do not limit a replica's request rate (open)](bug-e25-unlimited-request-rate.md)
- [E3: a mistyped revocation hit another client, or none](bug-e3-mistyped-revocation.md)
- [E4: `commit_all` raised and still sent its earlier payloads](bug-e4-commit-all-partial-submission.md)
- [E5: gaps in the operator's log](bug-e5-operator-log.md)
- [E6: a slow backup kept only a short suffix](bug-e6-slow-backup.md)
- [E7: two gateways sharing one index file (refuted)](bug-e7-shared-index-file.md)
- [E8: a rolled-back or reformatted disk votes as if current](bug-e8-stale-disks-vote.md) (superseded)
- [E9: a stale cluster file accepted acknowledgments under three replaced keys](bug-e9-stale-cluster-file.md)
- [`export --generation 0` ended early](bug-earlier-generation-ends-early.md)
- [A replaced client key was accepted again from another site directory](bug-earlier-key-accepted-again.md) (superseded)
- [After `restore --to-slot`, an older `operator-log` undid an archived revocation](bug-earlier-restore-readmits-revocation.md)
- [A `read_order_history` seemed to time out after 69 ms](bug-early-history-timeout.md)
- [After a new generation, a mirror archived into a bare mount point](bug-empty-archive-after-new-generation.md)
- [After `accept-loss`, an empty node did not count toward a site restart](bug-empty-node-hides-site-restart.md)
- [The example engine dropped trades when its output failed](bug-engine-drops-trades-on-write-error.md)
- [An engine exited while the archive's mirror was down](bug-engine-exits-while-archiving-mirror-is-down.md)
- [A backlog of messages stopped every copy of an engine, at every start](bug-engine-outbox-overflow.md)
- [The example engine printed the digest of an abandoned history](bug-engine-prints-abandoned-digest.md)
- [The example engine could not resume its snapshot after a quiet period](bug-engine-restart-fails-after-quiet-period.md)
- [The example engine resumed a snapshot with session events of an abandoned history](bug-engine-snapshot-keeps-abandoned-events.md)
- [`tail --events` and `iterate_events` could not resume after a quiet period](bug-event-consumers-fail-after-quiet-period.md)
- [`accept-loss` ended an intact generation 0](bug-expired-gap-starts-generation.md) (superseded)
- [A lifecycle rule made the whole archive unrestorable](bug-expired-generation-object.md)
- [`export` crossed one archive's gap although another archive held the orders](bug-export-skips-range-of-second-archive.md)
- [`export` omitted a warning, and left line separators in CSV](bug-export-warning-and-line-separators.md)
- [One failed disk delayed `replace-replica` by 20 s](bug-failed-disk-delays-replacement.md)
- [One failed disk made `set-retention` fail although it deleted history](bug-failed-disk-fails-set-retention.md)
- [One failed disk hung `backup`, `inspect` and `verify`](bug-failed-disk-hangs-backup.md)
- [An older login on a gateway with a fast clock beats the newest](bug-fast-clock-rejects-newest-login.md) (superseded)
- [A feed-only gateway was healthy without replicas while it built its index](bug-feed-gateway-healthy-while-indexing.md)
- [A feed-only gateway was healthy without replicas](bug-feed-gateway-healthy-without-replicas.md)
- [After a restore, the feed accepted the highest number and unknown session names](bug-feed-position-after-restore.md)
- [The way back from `finalize-upgrade` failed](bug-finalized-upgrade-blocks-restore.md)
- [A damaged first checkpoint was never repaired](bug-first-checkpoint-never-repaired.md)
- [With f = 0, the first three replies of five set the log's time](bug-first-replies-set-log-time.md)
- [A new cluster does not start while a memory node is cut off](bug-first-start-waits-for-all-nodes.md)
- [A forked child kept an engine's snapshot lock](bug-forked-child-keeps-snapshot-lock.md)
- [A former store made `backup` omit acknowledged orders without a warning](bug-former-store-shortens-backup.md)
- [Retention freed nothing on a full copy-on-write disk](bug-full-copy-on-write-disk.md)
- [On full disks, `set-retention` removed more than it printed](bug-full-disk-removes-unreported-slots.md)
- [Full disks blocked `accept-loss`](bug-full-disks-block-accept-loss.md)
- [Full disks hid the end of a session](bug-full-disks-hide-session-end.md)
- [A lower limit did not revive an index on a full disk](bug-full-index-disk-ignores-lower-limit.md)
- [An index could not open on a disk without a free block](bug-full-index-disk-keeps-reserve.md)
- [A full archiving mirror ignored its lowered limit, and trading stayed stopped](bug-full-mirror-ignores-lowered-limit.md)
- [Survivors with full disks hid the restored history](bug-full-survivors-hide-restored-history.md)
- [One plain order of the engine's client stopped every copy for good](bug-gateway-account-of-engine-stops-every-copy.md)
- [A planned restart of a large gateway closed sessions as `superseded`](bug-gateway-restart-cancels-many-members.md)
- [`/health` missed a hung index disk](bug-health-ok-with-hung-index-disk.md)
- [A damaged node reported healthy before it had looked](bug-healthy-before-damage-is-found.md)
- [A history read got no quorum in an idle log](bug-history-read-lacks-quorum-after-retention.md)
- [Four reads of a hung archive blocked every new consumer of the mirror](bug-hung-archive-blocks-checkpoints.md)
- [A gateway with a hung index disk did not exit](bug-hung-index-disk-blocks-exit.md)
- [A hung index disk withheld answers](bug-hung-index-disk-withholds-answers.md)
- [A hung index disk withheld messages on a gateway without accounts](bug-hung-index-disk-withholds-feed-messages.md)
- [A hung ingress hid the end of a session](bug-hung-ingress-hides-session-end.md)
- [Retention of idle batches destroyed a stopped gateway's drop copy](bug-idle-retention-resets-drop-copy.md)
- [A backup of a minority of the disks omitted acknowledged orders](bug-incomplete-backup-omits-tail.md)
- [One read error deleted the gateway's index](bug-index-read-error-deletes-messages.md)
- [The gateway's index at the size of a trading day](bug-index-work-grows-with-size.md)
- [Write errors on the index disk closed the members every 5 s](bug-index-write-errors-close-members.md)
- [A replacement reused the key of an interrupted one](bug-interrupted-replacement-reuses-key.md)
- [A queued login with a wrong session name got a valid one rejected](bug-invalid-login-rejects-valid-login.md)
- [An old login at an isolated gateway ended the newer connection](bug-isolated-gateway-revives-old-login.md) (superseded)
- [With f = 0, an isolated leader with one client starved the others](bug-isolated-leader-with-one-client.md)
- [With f = 0, an isolated replica imposed its wrong clock](bug-isolated-replica-sets-log-time.md)
- [Replicas without a memory majority held clients for their raised timeouts](bug-isolated-replicas-answer-surveys.md)
- [With f = 0, isolated replicas each got a raised timeout](bug-isolated-replicas-raise-client-timeout.md)
- [`backup --offline` silently skipped its check of old copies](bug-keyless-offline-backup-of-stale-copies.md)
- [Lagging replicas closed a client with a valid key](bug-lagging-replicas-close-valid-key.md)
- [Large reads delayed acknowledgments on a slow downlink](bug-large-reads-delay-acknowledgments.md)
- [`restore` refused the first slots of an archive that was added later](bug-late-archive-refuses-early-restore.md)
- [An alert called a late leader a liar](bug-late-leader-reported-as-liar.md)
- [A node that missed `accept-loss` halted the site when it started](bug-late-node-outdates-new-generation.md)
- [A process that opened late superseded its successor](bug-late-opening-supersedes-successor.md) (superseded)
- [With f = 0, a peer's statement in the log raised the clock limit](bug-late-peer-lifts-clock-limit.md)
- [A login that started its session just before the timeout ended the live connection](bug-late-session-start-ends-live-connection.md) (superseded)
- [An opening discarded signatures that arrived late](bug-late-signatures-discarded.md)
- [A node that started before its volume was mounted created an empty store](bug-late-volume-gets-empty-store.md)
- [A later packet on an old connection rejects the newest login](bug-later-packet-redates-old-login.md) (superseded)
- [A censoring leader expired live leases while two replicas were down](bug-liar-expires-leases-in-outage.md)
- [A lifted retention rule returned after a restore](bug-lifted-rule-returns-after-restore.md)
- [At a promoted site, `accept-loss` signed history as lost that an archive held](bug-limited-site-mirror-hides-history.md)
- [A subscriber that followed a restore repeated session events](bug-live-subscriber-repeats-session-events.md)
- [The log dropped lines when its reader paused](bug-log-drops-lines.md)
- [Login Accepted counted orders that were never delivered](bug-login-counts-undelivered-orders.md)
- [Retried logins prolonged a long outage](bug-login-retries-prolong-outage.md)
- [A logout cut the replay of a stream with messages](bug-logout-cuts-replay-with-messages.md)
- [A logout during a replay from the replicas dropped all answers](bug-logout-during-replay-drops-answers.md)
- [A logout dropped the answers of a replay that outlasted the session](bug-logout-in-outage-drops-replay.md)
- [The backlog of a long outage takes over 5 s (open)](bug-long-outage-backlog-waits.md)
- [The recovery from an outage grew with the outage's length](bug-long-outage-queues-stale-moves.md)
- [`accept-loss` reported the latest generation's lost slots as shared](bug-loss-report-hides-latest-generation.md)
- [A link cut during the TCP handshake revived an old login](bug-lost-handshake-repeats-orders.md) (superseded)
- [A lost range hid archived orders and missing objects](bug-lost-range-hides-archived-orders.md)
- [Replicas denied the surviving orders before a lost range](bug-lost-range-hides-earlier-reads.md)
- [`set-retention` counted lost slots as remaining history](bug-lost-range-skips-force-guard.md)
- [One lost slot hid all earlier orders](bug-lost-slot-hides-earlier-history.md)
- [A standby that lost its disks after the seal stranded both sites](bug-lost-standby-strands-sealed-site.md)
- [A lost SYN-ACK rejects the only login](bug-lost-syn-ack-rejects-newest-login.md) (superseded)
- [A lying leader dated orders at the start of a past outage](bug-lying-leader-backdates-after-outage.md)
- [Thousands of `AsyncClient`s in one process did not connect](bug-many-async-clients.md)
- [With f = 0, the median of two memory clocks was their maximum](bug-median-of-two-sets-log-time.md)
- [A term that one memory node entered alone split the replicas](bug-minority-node-splits-terms.md)
- [One mirror's crash in a promotion signed its history away](bug-mirror-crash-in-promotion-loses-history.md)
- [A mirror deleted the only copy of the history after `restore --from`](bug-mirror-follows-partial-restore.md)
- [A mirror's gap hid slots that another mirror had](bug-mirror-gap-hides-slots.md)
- [A mirror that was behind its archive stood in for it](bug-mirror-hides-longer-archive.md)
- [Removed and revoked mirrors kept their access](bug-mirror-keys-stay-accepted.md)
- [A mirror served another cluster's archive](bug-mirror-serves-foreign-archive.md)
- [A mirror that started during a backfill skipped most of the retained history](bug-mirror-starts-during-backfill.md)
- [A mirror stopped silently at a large batch](bug-mirror-stops-at-large-batch.md)
- [A rebooted node took its own new checkpoint for a rollback](bug-mirrored-checkpoint-taken-for-rollback.md)
- [`accept-loss` used mirrors and archives only directly after the nodes' end](bug-mirrored-history-declared-lost.md)
- [`set-retention` skipped its `--force` guard beside mirroring nodes](bug-mirroring-nodes-skip-force-guard.md)
- [Mismatched checkpoint intervals deposed leaders](bug-mismatched-checkpoint-intervals.md)
- [A client that missed its revocation never closed](bug-missed-revocation-hangs-member.md)
- [`add-mirror --max-bytes 500` deleted a mirror's history](bug-mistyped-mirror-limit.md)
- [Orders with mixed timeouts kept a backlog from draining](bug-mixed-timeouts-collapse-throughput.md)
- [After a standby's mirror had moved, the promoted site never got its older history](bug-moved-standby-mirror-stalls-backfill.md)
- [With f = 0, committed moves hid a waiting client](bug-moves-hide-waiting-client.md)
- [With f = 0, passing clients made an isolated follower depose the leader](bug-new-clients-depose-majority-leader.md)
- [The newest of three clients closed](bug-newest-client-yields-to-older.md) (superseded)
- [Replicas without a memory majority counted as spares](bug-no-alert-for-replicas-cut-off-from-memory.md)
- [A node that returned to its former host voted with the old store](bug-node-moved-back-votes-with-old-disk.md)
- [`backup --offline` copied old directories while the nodes ran](bug-offline-backup-of-stale-copies.md)
- [Offline commands took unsynced disks of 0.2.0 for intact](bug-offline-tools-trust-unsynced-release-disks.md)
- [`verify --offline` hung on the directories of running nodes](bug-offline-verify-hangs.md)
- [Reads of old slots wait for sweeps of the history (open)](bug-old-slot-reads-wait.md)
- [One replica's metrics silenced the three archive alerts](bug-one-replica-silences-archive-alerts.md)
- [With small quorums, one replica's clock revived an old login](bug-one-skewed-replica-repeats-orders.md) (superseded)
- [The only process of a client is refused after a restart of all replicas (open)](bug-only-process-refused-as-superseded.md)
- [The opening budget deposed correct leaders](bug-opening-budget-deposes-correct-leaders.md)
- [An order from during a suspension committed after the resumption](bug-order-from-before-resumption-commits.md)
- [One `read_order_history` replayed the history several times](bug-order-history-replays-quadratically.md)
- [The order port spliced a member's messages after a restore](bug-order-port-splices-messages.md)
- [A Logout Request in an outage dropped no order](bug-orders-commit-after-logout-in-outage.md)
- [An older copy of `operator-log` readmitted a revoked key in silence](bug-outdated-operator-log.md)
- [Paced handovers outlasted the 10 s of a planned restart](bug-paced-handovers-outlast-restart-window.md)
- [A paused gateway closed members as silent](bug-pause-triggers-heartbeat-timeouts.md)
- [A paused engine's own messages remove its position (open)](bug-paused-engine-loses-position.md)
- [A long replay of answers waited for a paused index](bug-paused-index-hangs-answers-replay.md)
- [A client in a paused virtual machine supersedes its successor](bug-paused-machine-supersedes-successor.md) (superseded)
- [A paused former process took its successor's session, or repeated its order](bug-paused-process-takes-successor-session.md)
- [A planned promotion that gave up a range said that no order was lost](bug-planned-promotion-denies-skipped-range.md)
- [A promotion or a restore dropped the archive's hold](bug-promotion-drops-archive-hold.md)
- [An unplanned promotion dropped orders that surviving memory nodes stored](bug-promotion-drops-survivors-orders.md)
- [A member that leaves around a planned promotion gets no close with its cause](bug-promotion-hides-disconnect.md)
- [R3: a promotion sealed the old site although its copy had not caught up](bug-promotion-seals-despite-growing-backlog.md)
- [R2: a promotion sealed the healthy site after the standby had lost its mirrors](bug-promotion-seals-site-without-mirror-quorum.md)
- [An unplanned promotion did not read old memory nodes that missed one status query](bug-promotion-skips-slow-survivors.md)
- [A proxy acknowledged the probe of an abandoned login](bug-proxy-acknowledges-login-probe.md) (superseded)
- [A `CancelledError` in `on_outcome` delayed the later outcomes](bug-python-cancelled-callback-delays-outcomes.md)
- [Python's `close_session` returned `True` with an unknown order](bug-python-close-hides-unknown-order.md)
- [`commit_all` and `close_session` returned before their callbacks](bug-python-close-session-drops-outcomes.md)
- [Python dropped a conflicting numbered order without a report](bug-python-conflict-is-silent.md)
- [Python's default timeout ignored the wait behind other calls](bug-python-default-timeout-ignores-backlog.md)
- [A Python consumer got `HISTORY_CHANGED` after a shared session event](bug-python-events-stop-at-unbuffered-slot.md)
- [A Python consumer of events stopped in shared history](bug-python-events-stop-in-shared-history.md)
- [An order from a Python `atexit` handler was accepted and never sent](bug-python-exit-handler-drops-order.md)
- [During a Python program's exit, each `submit` took a round trip](bug-python-exit-handler-submits-one-order-per-round-trip.md)
- [A Python program did not exit while a daemon thread waited in `flush`](bug-python-exit-hangs-beside-daemon-thread.md)
- [Python's `flush` returned `True` with an unknown order](bug-python-flush-hides-unknown-order.md)
- [An asyncio history omitted orders under back-pressure](bug-python-history-omits-waiting-orders.md)
- [The note of an interrupted `commit_all` omitted one order](bug-python-interrupt-note-undercounts.md)
- [In Python, a negative recipient stopped the engine](bug-python-invalid-recipient-stops-engine.md)
- [A Python timeout gave a numbered order's number to the next order](bug-python-numbered-timeout-shifts-numbers.md)
- [Python sent an order long after its timeout](bug-python-order-outlives-timeout.md)
- [`pending_count` never fell in a loop that only slept](bug-python-pending-count-never-reaches-zero.md)
- [A blocking Python client raised `RuntimeError` in a signal handler](bug-python-signal-handler-call-raises.md)
- [An interrupt at the end of Python's `submit` hid the order's number](bug-python-submit-hides-order-number.md)
- [Python's blocking `submit` accepted orders and never sent them](bug-python-submit-never-sends.md)
- [An order from `on_outcome` overtook an earlier `submit`](bug-python-submit-overtaken-by-callback.md)
- [Python's `submit` raised the session's close before the outcomes](bug-python-submit-reports-close-before-outcomes.md)
- [An asyncio subscriber dropped shared slots at a restore](bug-python-subscriber-drops-shared-slots.md)
- [An unused `iterate_orders` made `iterate_events` omit session events](bug-python-unused-iterator-omits-events.md)
- [A Python client stopped sending 10 s after the main thread had returned](bug-python-worker-thread-drops-orders.md)
- [A Python subscriber yielded slots that it knew to be abandoned](bug-python-yields-abandoned-slots.md)
- [An older login won while the newest was queued](bug-queued-old-login-beats-newest.md)
- [`restore/accept_loss_hides_read_error` failed once on a loaded machine](bug-read-error-test-races-with-its-set-up.md)
- [A read revisited replicas that had failed it](bug-read-revisits-failed-replicas.md)
- [Readers kept a trader from opening its session](bug-readers-block-trader-opening.md)
- [Reads at peak wait for replays after a fault](bug-reads-fall-behind-the-cache.md)
- [After a restore from the archive, a rebuilt mirror archived into a bare mount point](bug-rebuilt-mirror-starts-second-archive.md)
- [Four old reads delayed the read of a new order](bug-recent-read-waits-for-few-old-reads.md)
- [The read of the newest slot waited for its client's old reads](bug-recent-read-waits-for-old-reads.md)
- [Refused orders counted as pending](bug-refused-orders-cause-back-pressure.md)
- [A login that the index cannot serve ends the account's live connection](bug-rejected-login-ends-live-connection.md)
- [New keys for three memory nodes halted trading](bug-rekeyed-majority-never-votes.md)
- [A subscriber of 0.2.0 misread the new log](bug-release-subscriber-diverges.md)
- [A released hold stayed](bug-released-archive-hold-stays.md)
- [SIGHUP rejects logins whose probe is pending (open)](bug-reload-rejects-probed-logins.md)
- [`remove-standby` erased the site that traded](bug-remove-standby-erases-promoted-site.md)
- [A login that SIGHUP removed committed its whole backlog](bug-removed-login-commits-backlog.md)
- [A removed login kept its session while its member read slowly](bug-removed-login-keeps-session.md)
- [A removed standby's mirror disabled the fence](bug-removed-standby-disables-fence.md)
- [Renewals slowed a replica's restart](bug-renewals-slow-replica-restart.md)
- [A repeated `promote` reinstated the old rule, or dropped the rule](bug-repeated-promotion-changes-retention.md)
- [After a repeated promotion, no consumer could start by slot](bug-repeated-promotion-rejects-positions.md)
- [A replaced connection got the answers of its successor](bug-replaced-connection-gets-foreign-answers.md)
- [A replaced connection got its successor's answers after a replay](bug-replaced-replay-gets-foreign-answers.md)
- [`replace-memory-node` locked out the only whole history](bug-replacement-locks-out-last-copy.md)
- [A trading cluster reported an outage after `replace-replica`](bug-replacement-reports-false-outage.md)
- [A replay after a key replacement closed the member as revoked](bug-replay-after-key-replacement-fails.md)
- [A replay waits without a timeout for unavailable history (refuted within the fault model)](bug-replay-waits-for-unavailable-history.md)
- [Orders committed after their connection was reset](bug-reset-connection-commits-orders.md)
- [A planned restart on a full index disk rejected logins with messages](bug-restart-on-full-index-disk.md)
- [Restarted full disks ignored an age rule](bug-restarted-full-disks-ignore-age-rule.md)
- [A test restore made the production disks old](bug-restore-drill-invalidates-marks.md)
- [A restore drill committed its order in production](bug-restore-drill-writes-to-production.md)
- [`restore` filled the mount point of an unmounted volume](bug-restore-ignores-unmounted-volume.md)
- [`accept-loss` kept another history than `restore` had printed](bug-restore-misses-target.md)
- [A running subscriber lost session events at a restore](bug-restore-skips-session-events.md)
- [Restore tests passed when the command crashed or hung](bug-restore-tests-cannot-fail.md)
- [`restore` verified no signature](bug-restore-verifies-no-signature.md)
- [Restored nodes admitted revoked and replaced keys](bug-restored-nodes-accept-revoked-key.md)
- [Resumptions were slow again after a rolling restart](bug-resumption-slow-after-rolling-restart.md)
- [Quiet clients resumed slowly beside large orders](bug-resumption-slow-beside-large-orders.md)
- [`set-retention` treated an abandoned history as the current one](bug-retention-reaches-abandoned-history.md)
- [After retention, `accept-loss` repeats a superseded revocation](bug-retention-revives-old-revocation.md) (superseded)
- [Two sites acknowledged the same slots after a restore](bug-returning-site.md)
- [A reverted `runtime_directory` halted the site](bug-reverted-runtime-directory-halts-site.md)
- [A delayed login with an open socket repeated its orders](bug-revived-login-repeats-orders.md) (superseded)
- [Revoked accounts made a gateway unhealthy](bug-revoked-accounts-fail-health.md)
- [A client that is disconnected during its revocation never learns an order's outcome (open)](bug-revoked-client-order-stays-unknown.md)
- [A revoked member was told that the cluster is unavailable](bug-revoked-login-rejected-as-outage.md)
- [Retries of revoked accounts delayed valid logins](bug-revoked-logins-block-login-queue.md)
- [A long round trip protected a leader that delays orders](bug-round-trip-protects-slow-leader.md)
- [Running replicas made the survivors discard their logs](bug-running-replicas-trim-survivors.md)
- [An error inside a reply with status 200 stopped archiving for good](bug-s3-error-in-success-reply.md)
- [One silent DNS server of two made an S3 archive unreachable](bug-s3-silent-name-server.md)
- [Replica clocks over 33 s behind revived an old login](bug-saturated-offset-repeats-orders.md) (superseded)
- [One sealed node made `accept-loss` end an intact generation](bug-sealed-minority-starts-generation.md)
- [A returning node deleted abandoned orders under a rule from a sealed peer](bug-sealed-peer-passes-retention.md)
- [One failing search domain blocked every new link](bug-search-domain-blocks-dialing.md)
- [Mirrors and subscribers continued in a second generation 0](bug-second-generation-zero.md)
- [A second `promote` sealed the site that the first had promoted](bug-second-promotion-seals-promoted-site.md)
- [A second restore spliced the feed of a consumer without a session name](bug-second-restore-splices-feed.md)
- [With f = 0, separated replicas depose each other](bug-separated-replicas-depose-each-other.md)
- [Nodes that were restored one at a time discarded the backup](bug-sequential-restore-discards-backup.md)
- [`set-durability memory` could not be undone before the restart](bug-set-durability-cannot-be-undone.md)
- [A change of the durability cut off every mirror](bug-set-durability-cuts-off-mirrors.md)
- [Repeated queries collapsed a shared downlink](bug-shared-downlink-collapse.md)
- [Short order timeouts turned one stall into lasting refusals](bug-short-timeouts-collapse-many-clients.md)
- [One unanswered host name delayed `status` by 14 s](bug-silent-name-delays-status.md)
- [`accept-loss` and `promote` took a silent mirror or an unreadable archive for an empty one](bug-silent-source-counts-as-empty.md)
- [A client spent its raised timeout when its ingress and its standby were both silent](bug-silent-standby-holds-raised-timeout.md)
- [A gateway with a wrong clock yields to a login's own opening](bug-skewed-gateway-yields-to-own-opening.md) (superseded)
- [Skewed clocks reversed the order of two processes](bug-skewed-late-opening-supersedes-successor.md) (superseded)
- [Replica clocks 15 ms apart refused the only client](bug-skewed-replicas-refuse-newest-client.md)
- [Replica clocks that were ahead let an old process repeat its order](bug-skewed-replicas-repeat-orders.md) (superseded)
- [Replica clocks that were behind revived an old login](bug-skewed-replicas-revive-old-login.md) (superseded)
- [Any client could read which client held each slot](bug-slot-read-names-other-clients.md)
- [A client with a slow callback superseded its successor](bug-slow-callback-supersedes-successor.md) (superseded)
- [A follower that was paused for 50 ms blamed the leader](bug-slow-commit-log-blames-leader.md)
- [Slow disks stopped all orders, and expired every live lease](bug-slow-commits-expire-live-leases.md)
- [With f = 0, one slow clock of two memory nodes stops the log's time (a limit)](bug-slow-memory-clock-stops-log-time.md)
- [A slow network deposed a correct leader late (partly open)](bug-slow-network-deposes-a-leader-late.md)
- [One slow memory node held its readers](bug-slow-node-holds-readers.md)
- [A slow proxy delivers an abandoned login with its orders (open)](bug-slow-proxy-repeats-orders.md) (superseded)
- [A slow reader was closed as silent](bug-slow-reader-closed-as-silent.md)
- [An abandoned login on a slow uplink committed its orders (partly fixed)](bug-slow-uplink-commits-ended-login.md) (superseded)
- [A deposed leader committed an old order when it next led](bug-stale-bundle-commits-later.md)
- [Old copies of data directories passed as an intact majority](bug-stale-copies-pass-as-majority.md)
- [Another site directory could re-key a third memory node](bug-stale-directory-rekeys-majority.md)
- [A stale login whose close was lost ended the newer connection](bug-stale-login-ends-newer-connection.md)
- [A stale node disabled the `--force` guard of `set-retention`](bug-stale-node-skips-force-guard.md)
- [A crashed gateway discarded the index copy that the operator moved in](bug-stale-wal-destroys-index-copy.md)
- [An engine without the stream kept the publisher's role](bug-stalled-engine-keeps-publisher-role.md)
- [A stalled index kept the connection of an ended session open](bug-stalled-index-keeps-ended-connection.md)
- [A member traded without its fills while the index stalled](bug-stalled-index-withholds-answers.md)
- [A stalled index withheld the fills of a feed login](bug-stalled-index-withholds-feed-fills.md)
- [An earlier login superseded one on a standby connection](bug-standby-connection-repeats-orders.md) (superseded)
- [A standby engine hung in its takeover after the replicas had moved](bug-standby-engine-cannot-take-over-after-replica-moves.md)
- [A standby's replicas voted in the alerts of the active site](bug-standby-replicas-vote-in-alerts.md)
- [`status` counted links to a full node](bug-status-counts-links-to-full-node.md)
- [With three empty disks, `status` named no cause and no command](bug-status-hides-empty-disks.md)
- [`status` did not show a halt](bug-status-hides-halt.md)
- [`status` could not reach a server of the next release](bug-status-misses-next-release.md)
- [`status` tolerated failures that together stop trading](bug-status-overcounts-combined-failures.md)
- [`status` tolerated two replica failures that halted trading](bug-status-overcounts-partial-partition.md)
- [`status` showed locked-out memory nodes as healthy](bug-status-shows-replaced-node-healthy.md)
- [`status --watch` showed replaced nodes as down](bug-status-watch-misses-replacement.md)
- [With a second mirror, an outage of the archive's store ended its subscribers](bug-store-outage-ends-subscriber.md)
- [A member that kept sending orders is never accepted (open)](bug-streaming-member-never-accepted.md) (superseded)
- [`submit` committed junk for input that is not text](bug-submit-commits-junk.md)
- [`submit` lost acknowledgments on a non-blocking pipe](bug-submit-fails-on-nonblocking-output.md)
- [A `submit` that started on full disks did not name them](bug-submit-hides-full-disks.md)
- [`submit` delivered a file with CR line ends as one order](bug-submit-joins-cr-lines.md)
- [A command aborted when its error met a full non-blocking pipe](bug-submit-loses-error-on-nonblocking-output.md)
- [The rerun of a large numbered `submit` timed out on a healthy cluster](bug-submit-rerun-times-out-without-outage.md)
- [`submit` blamed the cluster for a slow reader of its output](bug-submit-times-out-on-slow-output.md)
- [`submit` timed out behind a stalled terminal](bug-submit-times-out-on-slow-terminal.md)
- [`submit` timed out on a large input without an outage](bug-submit-times-out-without-outage.md)
- [Elections chose successors that could not lead](bug-successors-that-cannot-lead.md)
- [A superseded client opened another session](bug-superseded-client-reopens-session.md)
- [Restored nodes gave up kept history while the survivor was down](bug-survivor-restart-hides-kept-history.md)
- [A client on a suspended host superseded its successor](bug-suspended-client-supersedes-successor.md) (superseded)
- [A suspension during a replay from the replicas dropped the answers](bug-suspension-during-replay-drops-answers.md)
- [With SYN cookies and no TCP timestamps, a member cannot log in again (open)](bug-syn-cookie-blocks-new-login.md) (superseded)
- [A link cut in a handshake with a SYN cookie revived an old login](bug-syn-cookie-repeats-orders.md) (superseded)
- [T1: a test repeated `verify` until it passed](bug-t1-verify-test-repeated.md)
- [T2: the time to settle after a sudden peak was raised](bug-t2-peak-out-of-silence.md)
- [T3: the simulator avoided two cases instead of checking them](bug-t3-simulator-avoided-cases.md)
- [T4: two changes to the black-box checker were never reviewed](bug-t4-black-box-checker-loosened.md)
- [T5: the mutant `timeout_grows_in_outage` survived](bug-t5-surviving-timeout-mutant.md)
- [T6: `fenceline-bench --cluster` did not judge P5, and no test ran `outage_at_peak`](bug-t6-bench-ignores-availability.md)
- [`tail` printed a spliced line to a non-blocking pipe](bug-tail-fails-on-nonblocking-output.md)
- [`tail --print-positions` ended without a position](bug-tail-omits-final-position.md)
- [The term requests of stopped replicas still counted](bug-term-requests-of-stopped-replicas.md)
- [A third leader that skipped memory nodes starved a subscriber](bug-third-leader-starves-subscriber.md)
- [An opening waited 5.7 s behind three censoring leaders (open)](bug-three-censoring-leaders-delay-opening.md)
- [A login that timed out on full disks ended the live connection](bug-timed-out-login-ends-live-session.md)
- [`status` said NOT COMMITTING while orders were acknowledged](bug-trading-through-one-ingress-reports-outage.md)
- [With a standing vote, `transfer-leadership` elected another replica](bug-transfer-reaches-wrong-replica.md)
- [The order of a twice superseded client stayed unknown](bug-twice-superseded-order-stays-unknown.md)
- [Without a current index, a delayed login ended a newer connection](bug-unindexed-delayed-login-supersedes-newer.md) (superseded)
- [Survivors that were still mirroring lost the orders that they had stored](bug-unmirrored-survivors-lose-orders.md) (superseded)
- [A client without a session committed stale orders after a halt](bug-unopened-client-outlasts-halt.md)
- [`accept-loss` counted a stored order as part of a lost range](bug-unproven-order-in-lost-range.md)
- [A login for a deleted message ended the live connection](bug-unstored-replay-ends-live-connection.md)
- [Damage that `verify` found in the untrimmed log waited for the scrubber](bug-untrimmed-damage-not-repaired.md)
- [Large answers that an unverified link dropped were not sent again for 10 s](bug-unverified-link-drops-large-answers.md)
- [The upgrade takes current stores for old ones](bug-upgrade-rejects-rekeyed-stores.md)
- [A7 remained for data directories of 0.2.0](bug-upgrade-with-disk-durability-loses-orders.md) (superseded)
- [A standby whose mirrors had `--upstream` fenced nothing](bug-upstream-standby-unfenced.md)
- [`verify` passed a gap that `accept-loss` had reported as removed by retention](bug-verify-accepts-gap-of-expired-range.md)
- [`verify` passed a node without the history before a lost range](bug-verify-misses-history-before-range.md)
- [`verify` passed a running node with a damaged record](bug-verify-passes-damaged-record.md)
- [`verify --archive` rejected intact backups and repaired archives](bug-verify-rejects-intact-archives.md)
- [`verify --offline` failed intact directories of 0.2.0](bug-verify-rejects-intact-release-disks.md)
- [`verify --archive` silently skipped the end of an archive under another path](bug-verify-skips-end-of-remounted-archive.md)
- [`verify --archive` passed damaged and deleted objects](bug-verify-skips-objects.md)
- [`vote-from-disk` resumed trading but failed beside a mirroring node](bug-vote-from-disk-fails-beside-mirroring-node.md)
- [`vote-from-disk` left a node waiting, and reported a loss of data](bug-vote-from-disk-leaves-store-unconfirmed.md)
- [A planned promotion signed what the standby's mirrors lacked as lost](bug-way-back-loses-retained-history-in-promotion.md)
- [Wrong passwords locked out the right one](bug-wrong-passwords-lock-out-member.md)
