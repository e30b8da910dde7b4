#!/usr/bin/env bash
# Usage: lacks_switch.sh PROGRAM SWITCHABLE_COPY
# The copy must show the switch's variable and its function, or their absence from the program would prove nothing.
set -euo pipefail
has_variable() { grep -q CANOPY_WITHOUT "$1"; }
has_function() { [[ $(nm --defined-only "$1") == *is_safeguard_switched_off* ]]; }
imports_function() { [[ $(nm --dynamic "$1") == *is_safeguard_switched_off* ]]; }

if ! has_variable "$2" || ! has_function "$2"; then
  echo "$2 has no switch"
  exit 1
fi
if has_variable "$1" || has_function "$1" || imports_function "$1"; then
  echo "$1 can switch safeguards off"
  exit 1
fi
