#!/usr/bin/env python3
"""Copies the sources into a folder, and edits them into a release that might follow this one.

It has one more wire, state and shared-memory format, for tests/process/upgrade/test_rolling.py. The edits
follow docs/internals/extending.md, so they are also its worked example.
"""

import re
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
PARTS = ["CMakeLists.txt", "clients", "cmake", "docs", "packaging", "src"]
MARK = "of-the-next-release"  # What its libraries put in the new fields.

SHOUT = """\
#include "cli/subcommand.h"
#include "client/client.h"

static const larch::cli::Subcommands kShout([](CLI::App& app) {
  app.add_subcommand("shout", "Set ^SHOUT by the new command")->callback([] {
    larch::Client client;
    const larch::Result result = client.open().execute(larch::Shout{larch::Key::of("SHOUT"), "%s"});
    if (!result.ok()) throw std::runtime_error(result.value.value_or(""));
  });
});
""" % MARK

# Each is a file, a pattern, and what replaces its first match.
EDITS = [
    ("CMakeLists.txt", r"(project\(larch VERSION \d+)\.\d+", r"\1.99"),
    ("src/base/release.h", r"kNewestFormat = 9", r"kNewestFormat = 10"),

    # A new version of the wire format, with a new message, which agents send to every server.
    ("src/wire/message.h", r"\\x04", r"\\x05"),
    ("src/wire/message.h", r"(using Message =.*?)>>;",
     r"struct Hint { std::string text; LARCH_OPEN_FIELDS(text) };\n\1, Hint>>;"),
    ("src/agent/core.cpp", r"void Core::on_open\(.*?\{",
     r'\g<0> if (peer == wire::Role::server) transport_.send(connection, wire::Hint{"hint"});'),
    ("src/server/core.cpp", r"void Core::on_message\(.*?\{",
     r"\g<0> if (std::holds_alternative<wire::Hint>(message)) return;"),

    # A field in a closed record, which is logged and stored.
    ("src/wire/session_messages.h", r"(struct Owner \{.*?)(LARCH_ADDED_FIELDS\(.*?)\)",
     r"\1Since<10, std::string> badge;\n\2, badge)"),
    ("src/client/loop/core.cpp", r"options.owner->release = ",
     rf'options.owner->badge = {{"{MARK}"}};\n\g<0>'),
    ("src/daemon/listings.cpp", r'\{"release", ', r'{"badge", session.owner.badge.value}, \g<0>'),

    # A field in an open record, which is logged and deposited with each run and transaction.
    ("src/wire/commands.h", r"(struct Commit \{.*?)(LARCH_OPEN_FIELDS\(.*?)\)",
     r"\1Since<10, std::string> label;\n\2, label)"),
    ("src/wire/commands.cpp", r" in_parts\(Commit&& commit\) \{", rf'\g<0> commit.label = {{"{MARK}"}};'),

    # A command.
    ("src/wire/commands.h", r"(using Command =.*?)>;",
     r"struct Shout { static constexpr unsigned kSince = 10; Key key; std::string text;"
     r" LARCH_OPEN_FIELDS(key, text) };\n\1, Shout>;"),
    ("src/wire/commands.cpp", r" spans_written\(const Command& command\) \{",
     r"\g<0> if (const auto* shout = std::get_if<Shout>(&command)) return {Span::node(shout->key)};"),
    ("src/rights/rights.cpp", r"(variant_size_v<Command> == \d+)(.*?)for_each_part<Update>",
     r"\1 + 1\2if (const auto* shout = std::get_if<Shout>(&command))"
     r" require(may_write(shout->key), Cause::may_not_write, shout->key);\nfor_each_part<Update>"),
    ("src/state/executor.cpp", r"\[&\]\(UnknownCommand&",
     r'[&](Shout& shout) { return write(Update(Set{shout.key, shout.text + "!"}), advice); },\n\g<0>'),

    # Other layouts of cached ranges and of rings. Whoever took them for the old would read garbage.
    ("src/cache/lease_table.h", r"kRangeLayout = \d+", r"\g<0> + 1"),
    ("src/cache/lease_table.cpp", r"kBytes, bytes - kBytes\)", "kBytes + 64, bytes - kBytes - 64)"),
    ("src/cache/lease_table.cpp", r"bytes = kBytes \+ room_bytes", r"\g<0> + 64"),
    ("src/net/rings.cpp", r"kLayout = \d+", r"\g<0> + 1"),
    ("src/net/rings.cpp", r"Word written;(.*?)Word read;", r"Word read;\1Word written;"),
]


def edited_files() -> dict[str, str]:
    files = {"src/cli/shout.cpp": SHOUT}
    for name, pattern, replacement in EDITS:
        text = files.get(name) or (ROOT / name).read_text()
        files[name], count = re.subn(pattern, replacement, text, count=1, flags=re.DOTALL)
        if count == 0:
            sys.exit(f"{name} no longer matches {pattern}: bring {__file__} up to date")
    return files


def main(folder: Path) -> None:
    found = [path for part in PARTS for path in [ROOT / part, *(ROOT / part).rglob("*")] if path.is_file()]
    wanted = {folder / path.relative_to(ROOT): path.read_bytes() for path in found}
    wanted |= {folder / name: text.encode() for name, text in edited_files().items()}
    for path in [path for part in PARTS for path in (folder / part).rglob("*")]:
        if path.is_file() and path not in wanted:
            path.unlink()
    for path, contents in wanted.items():
        if not path.exists() or path.read_bytes() != contents:  # Else it would be compiled again.
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(contents)


if __name__ == "__main__":
    if len(sys.argv) != 2 or not Path(sys.argv[1]).name.startswith("build"):
        sys.exit("usage: next_release.py build-NAME")
    main(Path(sys.argv[1]))
