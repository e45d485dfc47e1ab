"""The steps that start no generation."""
from order_ledger import format_slots, report_violation
from runbook_operator import log_line
from workflow_context import RETENTION_LIMITS, Workflow


def trade(workflow: Workflow) -> None:
    workflow.submit_orders(workflow.generator.choice([100, 800]))


def set_retention(workflow: Workflow) -> None:
    workflow.operator.set_retention(workflow.generator.choice(RETENTION_LIMITS))
    workflow.submit_orders(800)


def disturb_mirror(workflow: Workflow) -> None:
    mirrors = workflow.deployment.list_mirrors()
    workflow.inject_fault(workflow.generator.choice([*mirrors, workflow.deployment.archiver]))
    workflow.submit_orders(800)
    workflow.checks.check_mirror_stream(timeout=2)


def repair_faults(workflow: Workflow) -> None:
    workflow.deployment.repair_all()
    workflow.operator.wait_for_healthy_nodes()
    workflow.checks.wait_for_complete_archive()
    workflow.checks.check_mirror_stream(timeout=10)
    workflow.operator.run_command("verify")


def back_up(workflow: Workflow) -> None:
    path, last_slot = workflow.deployment.make_path("backup"), workflow.ledger.get_last_slot()
    load = workflow.start_load(interval=0.02)
    command = ("backup", "--output", path)
    workflow.operator.run_once(*command, kill_call_number=workflow.generator.randint(1, 100))
    if not path.exists():
        workflow.operator.run_command(*command)
    load.finish()
    workflow.operator.run_command("verify", "--archive", path)
    ledger = workflow.ledger
    ledger.update_removable_slot()
    missing_slots = ledger.find_missing_slots("the backup", workflow.checks.read_archive(path))
    missing_slots &= set(range(ledger.max_removable_slot + 1, last_slot + 1))
    if missing_slots:
        report_violation(f"the backup lacks slots {format_slots(missing_slots)}")
    workflow.backups.append(path)


def repeat_command(workflow: Workflow) -> None:
    """Repeats commands that have ended, which must change nothing."""
    other_limits = set(RETENTION_LIMITS) - {workflow.ledger.retention_bytes}
    workflow.operator.set_retention(max(other_limits))
    workflow.operator.wait_for_healthy_nodes()
    generation = workflow.operator.wait_for_trading()
    workflow.operator.run_once("admin", "accept-loss")
    for directory, command in workflow.past_promotions[:-1]:
        workflow.operator.run_once(*command, directory=directory)
    for directory, command in workflow.past_promotions[-1:]:
        workflow.operator.run_command(*command, directory=directory)
    workflow.operator.wait_for_status(
        f"trading in generation {generation}",
        lambda status: status["committing"] and status["generation"] == generation,
    )
    workflow.checks.check_retention_rule()


def damage_archive(workflow: Workflow) -> None:
    """Damages an object of the paused mirror's archive, and then puts the object back."""
    deployment, volume = workflow.deployment, workflow.deployment.archive.volume
    for _ in range(2):
        workflow.submit_orders(100)
        repair_faults(workflow)
    deployment.archiver.pause()
    orders = workflow.checks.read_archive(volume)
    newest_directory = max(volume.glob("history/*"), key=lambda path: int(path.name))
    paths = sorted(path for path in newest_directory.glob("batches/*/*/*/*") if not path.suffix)
    # Nothing in an archive shows that its newest object was deleted.
    path = paths[int((len(paths) - 1) * workflow.generator.random())]
    contents = path.read_bytes()
    is_deleted = workflow.draw_boolean()
    log_line(f"  {'deletes' if is_deleted else 'damages'} {path.relative_to(volume)}")
    path.unlink()
    if not is_deleted:
        middle = len(contents) // 2
        path.write_bytes(contents[:middle] + bytes([contents[middle] ^ 1]) + contents[middle + 1:])
    is_verified = workflow.operator.run_once("verify", "--archive", volume)[0] == 0
    is_exported, remaining_orders, _ = workflow.checks.read_orders("export", "--archive", volume)
    if is_verified and not is_deleted:
        report_violation(f"verify accepts the damaged object {path.name}")
    if (is_verified or is_exported) and remaining_orders != orders:
        slots = format_slots(orders.keys() - remaining_orders.keys())
        report_violation(f"verify or export exits with 0 although slots {slots} are unreadable")
    path.write_bytes(contents)
    deployment.archiver.start()
