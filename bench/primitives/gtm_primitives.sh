#!/bin/sh
# Times each primitive from a real GT.M process. The argument is library or file. See run.py.
set -e
eval "$(larch gtm-env --agent "$LARCH_AGENT" "$1")"
if [ "$1" = file ]; then
  unset LD_PRELOAD
  echo "change -segment DEFAULT -extension_count=10000 -file=file.dat" | "${gtm_dist:?}/mumps" -run GDE >&2
  "$gtm_dist/mupip" create -region=DEFAULT >&2
  larch extract ^Chart ^Big >file.zwr
  "$gtm_dist/mupip" load file.zwr >&2
fi
cp "$(dirname "$0")/primitives.m" .
exec "$gtm_dist/mumps" -run primitives
