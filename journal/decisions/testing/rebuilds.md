# What a change to a message costs to build

**Nothing was changed: a change to log.proto still compiles nearly every test again.** Precompiled headers gained too little.

All figures were measured once, on a busy machine. A cold build takes 79 minutes of processor time. Of 135 files of scenarios, 131 include
the generated messages, and 70 name them themselves. They are 1,436 s of the build, and the 247 such files of src/ are 1,426 s. So hiding the messages
from the rigs could spare at most 61 files, a seventh of such a build, and would need a second set of types for the rigs.

| One file of scenarios | Processor time, s |
|---|--:|
| As it is, with `-O2` | 8.9 |
| Only parsed | 8.8 |
| With `-O1`, or `-O0` | 8.5, 9.2 |
| The headers of other projects precompiled | 8.8 |
| The rig's own headers precompiled | 5.0 |

A wrong guess was that optimising the tests costs the time. Parsing the rig does: scenario.h alone takes 7.1 s, over half of it for templates.
With the rig precompiled, and ccache hashing that header for each file, the scenarios took 1.7 times as long for a file as src/ did, in place of 2.1.
That is 7% of a build, and it needs ccache's sloppy modes, so it was dropped.

What is left to try is a `Scenario` that only declares the server and the handle, since those two headers are half of the 7.1 s.
