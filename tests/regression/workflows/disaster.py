"""The loss of servers and archives, and the checks after the recovery from it."""
from deployment import Server, State
from order_ledger import format_slots, report_violation
from runbook_operator import log_line
from workflow_context import Workflow


def cause_disaster(
    workflow: Workflow, stopped: list[Server], destroyed: list[Server], can_lose_archive: bool
) -> set[int]:
    """Ends servers under load, while some mirrors lag. Returns the slots that survive."""
    deployment = workflow.deployment
    workflow.inject_faults(probability=0.4)
    workflow.submit_orders(workflow.generator.choice([50, 300]))
    if workflow.draw_boolean(0.3):
        destroyed = [*destroyed, deployment.archiver]
    can_lose_archive &= deployment.archiver in destroyed
    is_archive_lost = workflow.draw_boolean() and can_lose_archive
    log_line(f"  destroys {[server.name for server in destroyed]}, archive: {is_archive_lost}")
    load = workflow.start_load(interval=0.001)
    for server in stopped + destroyed:
        server.stop()
    load.abort()
    for server in destroyed:
        server.destroy()
    if is_archive_lost:
        deployment.archive.destroy()
    # What a restarted mirror reports is on its disk, and survives a further fault.
    for mirror in deployment.list_mirrors():
        mirror.stop()
    deployment.repair_all()
    surviving_slots = workflow.checks.find_surviving_slots()
    log_line(f"  surviving: {format_slots(surviving_slots)} of {workflow.ledger.get_last_slot()}")
    are_all_silent = workflow.draw_boolean(0.4)
    workflow.inject_faults(1 if are_all_silent else 0.5, must_be_silent=are_all_silent)
    if workflow.draw_boolean():
        log_line("  fault: the operator's machine does not mount the archive")
        deployment.archive.set_mounted(False)
    action = workflow.generator.choice(["keep", "drop"])
    workflow.operator.unproven_flag = f"--{action}-unproven"
    return surviving_slots


def apply_report(workflow: Workflow, output: str, surviving_slots: set[int]) -> int:
    saved_orders = workflow.operator.read_dropped_orders(output)
    kept_slot = workflow.ledger.apply_report(output, surviving_slots, saved_orders)
    dropped_slots = {slot for slot in workflow.operator.unproven_slots if slot > kept_slot}
    if unsaved_slots := dropped_slots - saved_orders.keys():
        report_violation(f"the unproven slots {format_slots(unsaved_slots)} are not saved")
    return kept_slot


def finish_recovery(workflow: Workflow) -> None:
    workflow.operator.wait_for_trading()
    workflow.checks.check_retention_rule(can_be_lifted=True)
    if workflow.deployment.archiver.state == State.DESTROYED:
        workflow.install_archiver()
    if workflow.ledger.retention_bytes:
        workflow.operator.set_retention(workflow.ledger.retention_bytes)
    workflow.operator.wait_for_healthy_nodes()
