"""The steps that add and promote a standby site."""
import threading
from pathlib import Path

from cluster_harness import NULL, Process, get_program_path, wait_until
from deployment import Site, State
from disaster import apply_report, cause_disaster, finish_recovery
from order_ledger import report_violation
from order_load import Load
from promotion_support import load_firewall_rules
from runbook_operator import log_line
from stress_support import raise_descriptor_limit
from workflow_context import Workflow

BACKFILL_DELAY_SECONDS = 2
FENCE_TEST_SECONDS = 3
MAX_CONSUMER_COUNT = 1024


def _start_consumers(workflow: Workflow, standby: Site) -> Process:
    """Leaves only the standby's mirrors running, and starts more consumers than they admit."""
    deployment = workflow.deployment
    for mirror in deployment.list_mirrors():
        mirror.stop()
    for mirror in standby.mirrors:
        mirror.start()
    count = (MAX_CONSUMER_COUNT + 20) * len(standby.mirrors)
    raise_descriptor_limit(8 * count)
    arguments = (deployment.dir, count, 1, workflow.ledger.get_last_slot() + 1)
    process = deployment.popen([get_program_path("many_subscribers"), *arguments], stdout=NULL)

    def count_consumers() -> int:
        return min(workflow.checks.read_mirror_metrics(m)["consumers"] for m in standby.mirrors)

    wait_until(lambda: count_consumers() == MAX_CONSUMER_COUNT, 20)
    log_line(f"  fault: each mirror of the standby has {count_consumers()} consumers")
    return process


def _prepare_standby(workflow: Workflow) -> Site:
    """Returns the standby. It is added and started, unless it exists."""
    mirror_count = workflow.generator.choice([1, 1, 2])
    if workflow.deployment.standby:
        return workflow.deployment.standby
    standby = workflow.operator.add_standby(mirror_count)
    for server in standby.servers:
        server.start()
    return standby


def _promote(workflow: Workflow, *options: str) -> str:
    assert workflow.deployment.standby is not None
    command = ("admin", "promote", "--site", workflow.deployment.standby.name, *options)
    workflow.past_promotions.append((workflow.deployment.copy_operator_directory(), command))
    return workflow.operator.run_disturbed(workflow.generator, *command)


def _check_fence(workflow: Workflow, old_site: Site, client_directory: Path) -> None:
    """Starts the replaced site again, after the new one has acknowledged its next slots."""
    log_line(f"  {old_site.name} returns")
    workflow.submit_orders(10)
    for node in old_site.nodes:
        if node.state != State.DESTROYED:
            node.start()
    load = Load(workflow.deployment, workflow.ledger, 1, client=2, directory=client_directory)
    is_acknowledged = load.wait_for_acknowledgment(FENCE_TEST_SECONDS)
    load.abort()
    if is_acknowledged:
        report_violation(f"the replaced site {old_site.name} has acknowledged an order")
    for node in old_site.nodes:
        node.stop()


def _switch_site(workflow: Workflow, should_return: bool) -> None:
    client_directory = workflow.site_client_directory
    old_site = workflow.operator.retire_site()
    workflow.site_client_directory = workflow.deployment.copy_operator_directory()
    workflow.operator.wait_for_trading()
    if should_return:
        _check_fence(workflow, old_site, client_directory)


def add_standby(workflow: Workflow) -> None:
    _prepare_standby(workflow)
    workflow.operator.wait_for_standby()


def promote_planned(workflow: Workflow) -> None:
    """May delay the backfill, and then adds the next standby during it."""
    standby = _prepare_standby(workflow)
    is_backfill_delayed, should_return = workflow.draw_boolean(0.4), workflow.draw_boolean(0.3)
    workflow.inject_faults(probability=0.3)
    if workflow.draw_boolean(0.3):
        workflow.inject_fault(workflow.deployment.archiver, must_be_silent=True)
    workflow.submit_orders(workflow.generator.choice([50, 400]))
    # The consumers' position lacks a generation, so it is refused after a loss.
    has_consumers = workflow.draw_boolean(0.15) and not workflow.ledger.lossy_generation
    consumers = _start_consumers(workflow, standby) if has_consumers else None
    if is_backfill_delayed:
        load_firewall_rules(
            f"meta skgid {node.group_id} th dport {mirror.get_port('port')} drop"
            for node in standby.memory_nodes
            for mirror in standby.mirrors
        )
    timer = threading.Timer(BACKFILL_DELAY_SECONDS, load_firewall_rules, [[]])
    load = workflow.start_load(interval=1 if consumers else 0.02)
    output = _promote(workflow)
    timer.start()
    if consumers:
        consumers.kill()
    if "No acknowledged order is lost" not in output:
        report_violation("a planned promotion reports a loss")
    apply_report(workflow, output, set(workflow.ledger.orders))
    _switch_site(workflow, should_return and not is_backfill_delayed)
    load.finish()
    if is_backfill_delayed:
        add_standby(workflow)
    timer.cancel()
    timer.join()
    load_firewall_rules([])
    workflow.checks.check_retention_rule()
    workflow.operator.wait_for_healthy_nodes()
    workflow.submit_orders(workflow.generator.choice([10, 1200]))


def promote_unplanned(workflow: Workflow) -> None:
    site = workflow.deployment.site
    add_standby(workflow)
    # Without a survivor the site has lost power, and it returns later with all disks.
    survivors = workflow.generator.sample(site.memory_nodes, workflow.generator.choice([0, 1]))
    lost_nodes = [node for node in site.memory_nodes if node not in survivors]
    lost_mirrors = site.mirrors if workflow.draw_boolean() else []
    destroyed = (lost_nodes if survivors else []) + lost_mirrors
    surviving_slots = cause_disaster(
        workflow, site.replicas + lost_nodes, destroyed, can_lose_archive=True
    )
    apply_report(workflow, _promote(workflow, "--old-site-is-stopped"), surviving_slots)
    _switch_site(workflow, should_return=not survivors)
    finish_recovery(workflow)
