# What following the log and skipped turns gain and cost

f22bb7cf ran alternately with 65187670, three times each on a quiet 32-core machine, over the workloads of `bench/m_hospital.py`. Every run passed its checks. These are medians, and the changes were not timed apart.

| | Before | After |
|---|---:|---:|
| The thirty actions, ms (trips) | 403 (103) | 338 (84) |
| A view's p50 and p99, ms | 13.0, 57 | 13.7, 29 |
| An open's p99 | 24 | 12 |
| A save's p50 and p99 | 14.1, 67 | 12.3, 64 |
| Contended visits a second | 216 | 361 |
| Tasks a second | 459 | 1,082 |
| Sign-ons logged by time: p99, ms | 192 | 72 |
| **Contended phone edits a second** (all runs) | 1,035 (997 to 1,114) | 880 (868 to 989) |
| **Records posted a second** (all runs) | 4,643 (3,705 to 4,723) | 3,393 (2,576 to 4,732) |

Those in bold lost over 10%, and we have not found why. Posting's runs overlap, and the phone edits' don't.
