#!/bin/sh
# Times each primitive from a real GT.M process. The argument is library, gnp or file. See run.py.
set -e
if [ "$1" = library ]; then way="--agent=$LARCH_AGENT"; else way="--gnp=$LARCH_GNP"; fi
eval "$(larch gtm-env "$way" "$1")"
[ "$1" = library ] || export larch_gtm_library=
if [ "$1" = file ]; then
  echo "change -segment DEFAULT -extension_count=10000 -file=file.dat" | "${gtm_dist:?}/mumps" -run GDE >&2
  "$gtm_dist/mupip" create -region=DEFAULT >&2
  larch extract ^Chart ^Big >file.zwr
  "$gtm_dist/mupip" load file.zwr >&2
fi
cp "$(dirname "$0")/primitives.m" .
exec "$gtm_dist/mumps" -run primitives
