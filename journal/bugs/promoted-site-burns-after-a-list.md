# The promoted site burns as the old one returns

One old server has listed its losses, and the promoted site is then destroyed. The other old servers are whole, but `larch promote` refused their site for having missed a promotion, and advised promoting the site that had burnt.

The refusal is right, since the listed writes would be back. Only the operator knows whether any has been entered again, so the message now names each list to move away, after which the promotion goes ahead.
`test_the_old_site_can_serve_again*` follows that advice.

**What stands.** A returning server gives up its log, and its store too if that holds a lost write, before it has anything in their place. When all three did so at once and the promoted site then burnt, they had either stores
from before the loss or none outside `damaged/`. So the manual now says to bring one back first.
