# An agent kept its full rights after it was given a narrower certificate

It took `limited agent` for another role than `agent`, logged an error, and kept the old certificate. Mending that
comparison alone would have changed little: files were looked at only before a handshake, and an agent's connections last
for months, with the rights that they began with.

An agent now looks every second, on a thread that does handshakes, so a slow disk can't hold up its loop. If the name or
the rights differ, it closes its connections to the servers, and those still being made. Its sessions move to the new
ones as after any break. A plain renewal closes nothing.
