"""The soak's verdicts, on made-up samples."""

import json

import pytest

import soak_trends


@pytest.mark.parametrize("owner, name, curve, complaint", [
    ("server-1", "private_bytes", lambda time: 1e8 + 1e5 * time, "GROWS"),
    ("mumps", "descriptors", lambda time: 12 + time // 50, "GROWS"),
    ("clinic", "requests_per_s", lambda time: 95000 if time < 300 else 40000, "LAGGED"),
    ("server-1", "private_bytes", lambda time: 1e6 * min(time, 100), None),
    ("server-1", "store_memtable_bytes", lambda time: 1e6 * (time % 20), None),
    ("server-1", "store_file_bytes", lambda time: 1e6 * time, None),
    ("server-1", "requests_total", lambda time: 1e3 * time, None),
    ("rig", "stolen_cores", lambda time: time / 50, None),
    ("restarted", "private_bytes", lambda time: 1e6 * time, None),
])
def test_only_a_leak_or_a_lag_is_reported(tmp_path, monkeypatch, capsys, owner, name, curve, complaint):
    samples = [{"seconds": time, "of": of, "figures": figures} for time in range(400)
               for of, figures in [("rig", {"whole_disk_bytes": 1}), (owner, {name: curve(time)})]]
    (tmp_path / "samples.jsonl").write_text("\n".join(map(json.dumps, samples)) + '\n{"cut sho')
    steady = {"seconds": 0, "name": "steady", "rate": 80000, "victims": ["restarted"]}
    (tmp_path / "phases.jsonl").write_text(json.dumps(steady) + "\n")
    monkeypatch.setattr(soak_trends, "plot", lambda *_: None)
    assert soak_trends.summarize(tmp_path) == bool(complaint)
    assert (complaint or "0 of") in capsys.readouterr().out
