#!/usr/bin/env bash
# Runs clang-tidy on one file, and prints nothing unless it finds something.
if ! findings=$(clang-tidy -p build --quiet --extra-arg=-Wno-unknown-warning-option "$1" 2>&1); then
  echo "$findings"
  exit 1
fi
