"""MO3: FencelineNotCommitting must fire once service discovery removes one of two clusters.

promtool evaluates packaging/alerts.yml. With --control the targets of that cluster stay, and are
down.
"""
import json
import shutil
import subprocess
import tempfile
from pathlib import Path

from prometheus_support import RULES_PATH
from verdict import IS_CONTROL, fail_setup, finish

with tempfile.TemporaryDirectory() as directory:
    shutil.copy(RULES_PATH, directory)
    series = []
    for name in "ab":
        labels = f'{{job="fenceline-memory", cluster="{name}", instance="{name}0"}}'
        up_values = "1x40" if name == "a" else "1x10 0x30" if IS_CONTROL else "1x10 stale"
        series += [
            {"series": "up" + labels, "values": up_values},
            {
                "series": "fenceline_committing" + labels,
                "values": "1x40" if name == "a" else "1x10 stale",
            },
        ]
    check = {
        "expr": 'count(ALERTS{alertstate="firing", severity="critical"}) > bool 0',
        "eval_time": "2m",
        "exp_samples": [{"labels": "{}", "value": 1}],
    }
    test = {"rule_files": ["alerts.yml"], "evaluation_interval": "5s",
            "tests": [{"interval": "5s", "input_series": series, "promql_expr_test": [check]}]}
    Path(directory, "test.yml").write_text(json.dumps(test))
    result = subprocess.run(
        ["promtool", "test", "rules", "test.yml"], cwd=directory, capture_output=True, text=True
    )
    if result.returncode != 0 and "got: nil" not in result.stdout + result.stderr:
        fail_setup(result.stdout + result.stderr)
    finish(
        result.returncode == 0,
        "expected a critical alert 70 s after cluster b has stopped; got"
        f" {'one' if result.returncode == 0 else 'none'}",
    )
