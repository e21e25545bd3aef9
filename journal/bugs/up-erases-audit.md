# `larch up` deleted `[audit]` from the configuration

**Found by** a tester of the record of access.

**How it showed.** After a restart of a local cluster the section was gone, and no read was recorded.

**Cause.** `to_toml` didn't write that section. It was the only one.

**Fix.** It does now.

**Tests.** `Config.WhatIsWrittenReadsBack`.
