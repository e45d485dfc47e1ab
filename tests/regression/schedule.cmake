# How CTest schedules the regression tests. Most of a test's time is spent waiting, so it uses about
# one core on average. List a test here if it uses more than 2.5 cores, or takes over a minute.
set(default_processor_count 2)

set(tests_with_4_processors
    admin/replacement_reports_false_outage
    core/old_slot_reads_wait
    core/recent_read_waits_for_few_old_reads
    gateway/feed_resumptions_wait_for_downloads
    gateway/full_index_disk_ignores_lower_limit
    gateway/full_index_disk_keeps_reserve
    gateway/size_limit_blocks_restore
    library/sequential_close_expires_lease
    network/replay_livelock_on_shared_link
    overload/accepted_large_orders_wait
    overload/cubic_stalls_under_loss
    overload/loss_delays_orders
    overload/outage_on_small_machines
    replicas/new_clients_depose_majority_leader
    replicas/opening_budget_deposes_correct_leaders
    replicas/read_replays_whole_quiet_period
    replicas/round_trip_protects_slow_leader
    restore/backup_fails_with_node_down
    restore/mirroring_never_ends_after_loss
    restore/slow_backup_keeps_suffix
    storage/full_disk_never_expires
    storage/full_disk_refuses_retention
    storage/restart_fills_disk)
set(tests_with_8_processors
    core/numbered_reruns_wait_for_replays
    core/old_reads_expire_leases
    core/outage_backlog_expires_leases
    core/rerun_waits_for_other_clients_reads
    core/resumption_slow_after_rolling_restart
    core/resumption_waits_for_replays
    gateway/gateway_failover_rejects_logins
    limits/distant_subscriber_never_catches_up
    limits/full_mirror_hides_history_from_accept_loss
    limits/high_client_id_slows_resumptions
    overload/slow_commits_expire_live_leases
    overload/slow_disks_starve_clients
    standby/consumers_lock_out_promotion)
set(tests_with_16_processors
    core/mixed_timeouts_collapse_throughput
    core/short_timeouts_collapse_many_clients
    limits/gateway_restart_cancels_many_members
    limits/login_burst_is_rejected_repeatedly
    limits/long_outage_needs_move_signatures
    limits/planned_promotion_stalls_many_sessions
    limits/restart_of_replicas_stalls_many_sessions
    overload/reads_fall_behind_the_cache)

# These run alone. A control is listed by its own name.
set(serial_tests
    overload/outage_on_small_machines
    overload/reads_fall_behind_the_cache
    overload/slow_disks_starve_clients.control
    replicas/opening_budget_deposes_correct_leaders)

# These get the label `load`. Their verdict depends on the speed of the cores, so scripts/test runs
# them while nothing compiles.
set(load_tests
    ${tests_with_16_processors}
    core/numbered_reruns_wait_for_replays
    core/old_slot_reads_wait
    core/outage_backlog_expires_leases
    core/recent_read_waits_for_few_old_reads
    core/rerun_waits_for_other_clients_reads
    gateway/feed_resumptions_wait_for_downloads
    gateway/gateway_failover_rejects_logins
    limits/distant_subscriber_never_catches_up
    limits/full_mirror_hides_history_from_accept_loss
    limits/high_client_id_slows_resumptions
    network/hundred_resumptions_fill_downlink
    network/many_readers_fill_downlink
    network/many_resumptions_fill_downlink
    network/many_resumptions_fill_shared_downlink
    network/replay_livelock_on_shared_link
    network/twenty_readers_fill_downlink
    overload/accepted_large_orders_wait
    overload/cubic_stalls_under_loss
    overload/loss_delays_orders
    overload/outage_on_small_machines
    overload/slow_commits_expire_live_leases
    overload/slow_disks_starve_clients
    replicas/opening_budget_deposes_correct_leaders
    replicas/round_trip_protects_slow_leader
    standby/consumers_lock_out_promotion)

# These start first.
set(long_tests
    admin/age_rule_skips_force_guard
    admin/interrupted_admin_commands
    archive/archive_replay_slower_than_log
    archive/s3_server_faults
    core/long_outage_queues_stale_moves
    core/numbered_reruns_wait_for_replays
    core/old_reads_expire_leases
    core/old_slot_reads_wait
    core/outage_backlog_expires_leases
    core/recent_read_waits_for_few_old_reads
    core/rerun_waits_for_other_clients_reads
    core/resumption_slow_after_rolling_restart
    core/resumption_waits_for_replays
    engine/one_replica_silences_archive_alerts
    gateway/backlog_beyond_read_ahead
    gateway/pause_triggers_heartbeat_timeouts
    gateway/size_limit_blocks_restore
    gateway/unstored_replay_ends_live_connection
    library/sequential_close_expires_lease
    library/tail_times_out_on_idle_history
    limits/high_client_id_slows_resumptions
    limits/login_burst_is_rejected_repeatedly
    network/many_readers_fill_downlink
    network/replay_livelock_on_shared_link
    replicas/read_replays_whole_quiet_period
    replicas/stale_timestamps_after_outage
    storage/lost_manifests_shrink_history)
