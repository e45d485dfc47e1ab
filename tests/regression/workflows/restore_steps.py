"""The steps that end with `accept-loss`."""
import re
from pathlib import Path

from deployment import Server
from disaster import apply_report, cause_disaster, finish_recovery
from order_ledger import report_violation
from routine_steps import repair_faults
from workflow_context import Workflow


def _restore_node(
    workflow: Workflow, node: Server, source: Path, *options: object
) -> tuple[int, int]:
    """Returns the first and the last slot that `restore` prints."""
    command = ("restore", "--id", node.id, "--input", source, *options)
    output = workflow.operator.run_disturbed(workflow.generator, *command, directory=node.directory)
    match = re.search(r"from slot (\d+) through slot (\d+)", output)
    if not match:
        report_violation(f"expected the restored slots in {output!r}")
    return int(match[1]), int(match[2])


def _accept_loss(workflow: Workflow, surviving_slots: set[int]) -> int:
    for node in workflow.deployment.site.nodes:
        node.start()
    output = workflow.operator.run_disturbed(workflow.generator, "admin", "accept-loss")
    return apply_report(workflow, output, surviving_slots)


def lose_disks(workflow: Workflow) -> None:
    deployment, ledger = workflow.deployment, workflow.ledger
    workflow.operator.wait_for_healthy_nodes()
    lost_count = workflow.generator.randint(2, 3)
    lost_nodes = workflow.generator.sample(deployment.site.memory_nodes, lost_count)
    # Three empty nodes would form a new cluster, so there must be something to restore.
    can_lose_archive = lost_count == 2 or bool(workflow.backups)
    surviving_slots = cause_disaster(workflow, [], lost_nodes, can_lose_archive)
    is_archive_preferred, is_partial = workflow.draw_boolean(), workflow.draw_boolean(0.3)
    is_restored, backup_index = workflow.draw_boolean(0.7), workflow.generator.randrange(1000)
    sources = [] if deployment.archive.is_destroyed else [deployment.archive.volume]
    if workflow.backups and not (sources and is_archive_preferred):
        sources = [workflow.backups[backup_index % len(workflow.backups)]]
    for source in sources if is_restored or lost_count == 3 else []:
        orders = workflow.checks.read_archive(source)
        options = []
        if is_partial and source == deployment.archive.volume and orders:
            options = [f"--from={(min(orders) + max(orders)) // 2}"]
        for node in lost_nodes if orders else []:
            first_slot = _restore_node(workflow, node, source, *options)[0]
            if options:
                ledger.omit_slots(first_slot - 1)
        surviving_slots |= ledger.find_matching_slots(orders)
    if lost_count == 2 and workflow.draw_boolean(0.3):
        next(node for node in deployment.site.memory_nodes if node not in lost_nodes).pause()
    _accept_loss(workflow, surviving_slots)
    finish_recovery(workflow)


def restore_earlier_point(workflow: Workflow) -> None:
    deployment, archive = workflow.deployment, workflow.deployment.archive
    workflow.submit_orders(100)
    repair_faults(workflow)
    slots = sorted(slot for slot in workflow.ledger.orders if slot >= archive.first_slot)
    slot = slots[int(len(slots) * workflow.generator.uniform(0.5, 0.95))]
    for node in deployment.site.nodes:
        node.stop()
    end_slots = set()
    for node in deployment.site.memory_nodes:
        node.destroy()
        end_slots.add(_restore_node(workflow, node, archive.volume, "--to-slot", slot)[1])
    kept_slot = _accept_loss(workflow, {earlier for earlier in slots if earlier <= slot})
    if end_slots != {kept_slot}:
        report_violation(f"restore ends at slots {end_slots}, and accept-loss at {kept_slot}")
    finish_recovery(workflow)
    workflow.submit_orders(100)
