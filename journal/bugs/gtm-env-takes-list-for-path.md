# `gtm-env --agent` took a list of sockets for one path

**Found by** the tester of the native clients.

**How it showed.** With two sockets in `$LARCH_AGENT`, the documented command succeeded, and M then waited for ever for an agent that didn't exist.

**Cause.** The option was never split, as the other commands' is.

**Fix.** `gtm-env` asks the same parser, and refuses a list. A comma that is part of an existing name still separates nothing.

**Test.** `test_a_list_of_sockets_is_refused_and_a_comma_in_a_name_is_not`, in `tests/process/gateways/test_gtm_env.py`.

**Cost.** A socket with a comma in its own name must exist when `gtm-env` runs.
