"""A misspelt tally is always zero, so a story that expects none of it would pass whatever happened."""

import re
from pathlib import Path

HERE = Path(__file__).parent


def text_of(folder):
    return "".join(path.read_text() for path in folder.glob("*.cpp"))


def test_every_tally_that_a_story_reads_is_one_that_the_simulator_keeps():
    read = set(re.findall(r'(?<!timeline\(\)\.)\btally\(\s*("[^"]*")', text_of(HERE / "scenarios")))
    kept = "".join(text_of(HERE / folder) for folder in (".", "actors", "m", "processes", "watches"))
    assert read
    assert {name for name in read if name not in kept} == set()
