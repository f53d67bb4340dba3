"""Evaluates the packaged rules with promtool, on the series of a site that fails after 5 minutes."""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

LEADER = 'instance="c1"'
# One sample a minute. The hot key has 30 million of its 50 million requests at s2.
SERIES = {
    f"edgetopk_raft_leader{{{LEADER}}}": "1x12",
    f"edgetopk_raft_available{{{LEADER}}}": "1x12",
    f'edgetopk_key_count_min{{{LEADER},ranking="hot",key="/viral"}}': "50e6x4 20e6x7",
    f'edgetopk_ranking_site_excluded{{{LEADER},ranking="hot",site="s2"}}': "_x5 1x7",
    f'edgetopk_ranking_scope{{{LEADER},ranking="hot",scope="reachable"}}': "_x5 1x7",
    f'edgetopk_site_unreachable{{{LEADER},site="s2"}}': "0x4 1x7",
    f'edgetopk_site_late{{{LEADER},site="s2"}}': "0x12",
    f'edgetopk_answer_site_lagging_senders{{{LEADER},site="s2"}}': "1x12",
}


def is_firing(directory, alert_name, minute):
    """Exits with 2 if promtool confirms neither state."""
    for expected_count in (0, 1):
        expression = f'count(ALERTS{{alertname="{alert_name}",alertstate="firing"}}) or vector(0)'
        test_path = Path(directory, "test.yml")
        test_path.write_text(json.dumps({
            "rule_files": [str(Path(sys.argv[1], "conf", "prometheus", name)) for name in ("alerts.yml", "hot-key-alert.yml")],
            "tests": [{
                "interval": "1m",
                "input_series": [{"series": series, "values": values} for series, values in SERIES.items()],
                "promql_expr_test": [
                    {"expr": expression, "eval_time": f"{minute}m", "exp_samples": [{"labels": "{}", "value": expected_count}]}]}]}))
        if subprocess.run(["promtool", "test", "rules", test_path]).returncode == 0:
            return expected_count == 1
    sys.exit(2)


with tempfile.TemporaryDirectory() as temporary_directory:
    states = [[is_firing(temporary_directory, name, minute) for name in ("EdgetopkHotKey", "EdgetopkSendersLagging")]
              for minute in (4, 8)]
if states[0] != [True, True]:
    print(f"both alerts must fire before the failure, but firing={states[0]}")
    sys.exit(2)
print(f"expected: 3 minutes after the failure, HotKey and SendersLagging have firing=[True, False]; actual: {states[1]}")
sys.exit(0 if states[1] == [True, False] else 1)
