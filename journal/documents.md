# Documents that are tested

**The documents are a site whose links, names, examples and reference are tested against the code.**

**The problem.** The documents of 0.1.0 were 15 flat pages, three of which were logs of runs. The README had 1,213 words
and quoted figures of several commits. Only its example and the names of the alerts were checked against the code, so a
renamed file or test left a page wrong without anybody noticing.

The options below were weighed by reasoning, and only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where does MkDocs come from? | Version 1.6 from PyPI, pinned, in a virtual environment | Debian 12 has 1.4, which cannot check anchors |
| How do pages link to code and to the journal? | A hook adds whatever they link to to the site | Links to a hosted repository cannot be checked offline. Plain relative links would be dead in the site |
| Diagrams | SVG files | Mermaid needs a script, from the network or vendored, and the pages are also read as plain files |
| The program's reference | Generated from `--help`, and committed | Generating it with the site would make `make docs` compile the program, and leave the page empty in a checkout |
| Metrics and errors | Written by hand, and compared with the code by a test | The help strings are too short to say what to do |
| Benchmarks | One data file, from which the page and the chart are written | Figures that were copied by hand had come to be of different commits |

The site builds in about two seconds. To see that the check can fail, we added in turn a link to a missing page, to a
missing source file, to a missing anchor in the journal, and to a missing anchor on the same page. Each failed the
build.

**What is not checked.** Nothing compares a number in the prose, such as a timeout, with the constant in the code. An
identifier passes if each of its words occurs anywhere in the code. Of the shell commands, only the tutorial's are run
from the page itself.
