"""A site sees what its users wait for, in `larch top` and through a real Prometheus."""

import json
import re
import subprocess
import urllib.parse
import urllib.request

import pytest

from cluster import ROOT, Process, free_ports, wait_for

OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


@pytest.fixture
def port():
    """Those of the three servers' metrics, the agent's, and Prometheus."""
    return free_ports(5)


@pytest.fixture
def cluster(make_cluster, port):
    return make_cluster(options=["--metrics", port])


def page_at(port, path="/metrics"):
    with OPENER.open(f"http://127.0.0.1:{port}{path}", timeout=30) as response:
        return response.read().decode()


def metric(port, name):
    return float(re.search(rf"^larch_{re.escape(name)} (\S+)$", page_at(port + 3), re.MULTILINE)[1])


def test_only_inputs_that_use_the_database_are_timed(either, port):
    (either.folder / "lines").write_text("1\n2\n3\n")
    m = either.mumps()
    m.run("set ^A=1")
    m.run("write 1")
    m.run('open "lines":readonly use "lines" xecute "for i=1:1:3 read x set ^A(x)=1" close "lines"')
    m.run("set ^A=2 for i=1:1:3 read x:0 set ^A=i")
    m.run("set x=^A hang 0.001 set ^A=3")
    m.run("set x=^A")
    m.halt()
    wait_for(lambda: metric(port, "input_wait_seconds_count") == 5)
    wait_for(lambda: metric(port, "clients") == 0)
    assert metric(port, "input_wait_seconds_count") == 5


def test_a_wait_for_a_lock_shows_in_the_metrics_and_in_top(cluster, gtm, port):
    holder, waiter = gtm.mumps(), gtm.mumps()
    holder.run("lock +^PAT(7)")

    def p99s():
        assert waiter.run("lock +^PAT(7):1.1 write $test set ^B=$get(^COLD($increment(n)))") == "0"
        screen = cluster.admin("top", "--count", 1).stdout
        found = dict(re.findall(r"^(M input|commit|cold read|lock) +\d+ +[\d.]+ +([\d.]+)", screen, re.M))
        return "commit" in found and float(found.get("lock", 0)) > 500 and found

    assert float(wait_for(p99s)["M input"]) >= 1100
    assert metric(port, "cold_read_wait_seconds_count") > 0
    assert metric(port, 'input_wait_seconds_bucket{le="1"}') < metric(port, "input_wait_seconds_count")
    assert metric(port, "input_wait_seconds_sum") > 1


def test_prometheus_answers_every_query_of_the_dashboard(cluster, gtm, port, folder):
    example = re.search(r"```yaml\n(.*?)```", (ROOT / "docs" / "monitoring.md").read_text(), re.DOTALL)[1]
    for offset, target in enumerate(["db1:7401", "db2:7401", "db3:7401", "app1:7402"]):
        assert target in example
        example = example.replace(target, f"127.0.0.1:{port + offset}")
    configuration = folder / "prometheus.yml"
    configuration.write_text(example.replace("/usr/share/larch", str(ROOT / "packaging")).replace("5s", "1s"))
    subprocess.run(["promtool", "check", "config", configuration], check=True)
    panels = json.loads((ROOT / "packaging" / "dashboard.json").read_text())["panels"]
    unanswered = {target["expr"] for panel in panels for target in panel["targets"]}
    assert len(unanswered) > len(panels)
    m = gtm.mumps()

    def has_answer(query):
        answer = json.loads(page_at(port + 4, "/api/v1/query?" + urllib.parse.urlencode({"query": query})))
        return any(series["value"][1] != "NaN" for series in answer["data"]["result"])

    def all_are_answered():
        m.run("set ^B=$get(@(\"^C\"_$increment(n)))")
        cluster.client("shell", input="lock +^A\n")
        unanswered.difference_update(list(filter(has_answer, unanswered)))
        return not unanswered

    prometheus = Process(["prometheus", f"--config.file={configuration}", f"--storage.tsdb.path={folder}/db",
                          f"--web.listen-address=127.0.0.1:{port + 4}"], folder / "prometheus.log").start()
    try:
        wait_for(lambda: "Server is ready" in prometheus.log.read_text())
        wait_for(all_are_answered, what=unanswered)
    finally:
        prometheus.stop()


@pytest.mark.parametrize("alert, name, fast, slow", [("LarchUsersWait", "input", 0.5, 5),
                                                     ("LarchCommitsSlow", "commit", 0.05, 0.5)])
@pytest.mark.parametrize("in_minute, slow_ones, fires", [(1000, 20, True), (1000, 5, False), (10, 5, False)])
def test_the_alerts_on_the_p99(folder, alert, name, fast, slow, in_minute, slow_ones, fires):
    counts = {f'bucket{{le="{fast}"}}': in_minute - slow_ones, f'bucket{{le="{slow}"}}': in_minute,
              'bucket{le="+Inf"}': in_minute, "count": in_minute}
    test = {"interval": "1m",
            "input_series": [{"series": f"larch_{name}_wait_seconds_{suffix}", "values": f"0+{step}x20"}
                             for suffix, step in counts.items()],
            "promql_expr_test": [{"expr": f'count(ALERTS{{alertname="{alert}",alertstate="firing"}})',
                                  "eval_time": "15m", "exp_samples": [{"labels": "{}", "value": 1}] * fires}]}
    file = folder / "test.yml"
    file.write_text(json.dumps({"rule_files": [str(ROOT / "packaging" / "alerts.yml")], "tests": [test]}))
    subprocess.run(["promtool", "test", "rules", file], check=True)
