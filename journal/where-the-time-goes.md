# Where the time goes at full size

One 32-core machine can't hold either target: 20,000 M processes want 20 machines, and 300 cold caches want 300. So these questions need more.

| Question | The smallest cluster that answers it |
|---|---|
| At Larkfield's peak, how far is a view, an open and a save from its own computing and one trip, and what fills the gap? | Three 8-core servers, and 300 one-core machines |
| How much of a large site's 8,000 actions a second is carried, and which thread or lock stops the rest? | Three 8-core servers, and twenty 8-core machines |
