"""Runs a random sequence of operator workflows, and checks the history after each step.

docs/internals/testing.md describes the steps and the checks.
"""
import argparse
import random

import promotion_steps
import restore_steps
import routine_steps
from deployment import Deployment
from order_ledger import format_slots
from runbook_operator import log_line
from verdict import finish
from workflow_context import RETENTION_LIMITS, Workflow

STEP_WEIGHTS = {
    routine_steps.trade: 1,
    routine_steps.set_retention: 1,
    routine_steps.disturb_mirror: 3,
    routine_steps.repair_faults: 1,
    routine_steps.back_up: 2,
    routine_steps.repeat_command: 2,
    routine_steps.damage_archive: 1,
    promotion_steps.add_standby: 1,
    promotion_steps.promote_planned: 3,
    promotion_steps.promote_unplanned: 3,
    restore_steps.lose_disks: 3,
    restore_steps.restore_earlier_point: 1,
}


def start_archive(workflow: Workflow) -> None:
    # The cluster.toml with which this standby's servers start lacks the archive.
    if workflow.draw_boolean():
        promotion_steps.add_standby(workflow)
    if workflow.draw_boolean(0.7):
        workflow.operator.set_retention(workflow.generator.choice(RETENTION_LIMITS))
    workflow.install_archiver()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seed", type=int)
    parser.add_argument("--step-count", type=int, default=8)
    parser.add_argument("--omit", type=int, nargs="+", default=[], metavar="STEP_INDEX")
    arguments = parser.parse_args()

    random_steps = random.Random(arguments.seed).choices(
        list(STEP_WEIGHTS), list(STEP_WEIGHTS.values()), k=arguments.step_count
    )
    with Deployment() as deployment:
        workflow = Workflow(deployment)
        for index, step in enumerate([start_archive, *random_steps, routine_steps.repair_faults]):
            if index not in arguments.omit:
                log_line(f"step {index}: {step.__name__}")
                workflow.generator.seed(f"{arguments.seed}/{index}")
                step(workflow)
                workflow.checks.check_nodes()
        finish(True, f"seed {arguments.seed} kept slots {format_slots(workflow.ledger.orders)}")


main()
