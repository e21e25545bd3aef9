#!/bin/sh
# Times each primitive from a real GT.M process. See run.py.
set -e
eval "$(larch gtm-env --gnp "$LARCH_GNP" gtm)"
cp "$(dirname "$0")/primitives.m" .
exec "${gtm_dist:?}/mumps" -run primitives
