# Names, documents and suites that a newcomer can use

**The code uses the field's own words in layered folders, the documents are tested against it, and `make test` is what one build can
run.** The options were weighed by reasoning.

## Names

0.1.0 had a private vocabulary, a flat `src/`, and constants in 135 files, of which `kPatience` was defined seven times.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which words? | The field's own, with one meaning each. The rest are in [the glossary](../../../docs/concepts/glossary.md) | Keeping the private words and defining them: every reader would still have to learn them |
| Strings too? | No. Wire fields, counters, metrics and traces keep their names | Renaming them would break dashboards, and traces could not be compared byte for byte |
| Layout | `core/`, `io/` and `app/`, with includes that give the whole path | A flat `src/`, in which only a test knew the layers |
| Where do timeouts live? | One `tuning.h` for each part of the core, and a `limits.h` for the transport and for monitoring | One header for everything: each edit would rebuild the whole tree, and low layers would see the constants of high ones. Run-time settings: each would be a promise to operators, and a state that the simulator must cover |
| Which constants move? | Those that one might want to change | Facts of a format, such as the arena's alignment, stay with the format, because changing one is no tuning |

No behaviour changed from 3148f10 to dba130e, nor with the moves of constants: 2,000 of 2,000 simulated seeds gave the same 67 million
lines of trace. That does not cover `io/` or `app/`. A constant's comment says what it bounds, and does not claim that it was measured.

## Documents

Only the README's example and the names of the alerts were checked against the code, so a renamed file left a page wrong unnoticed.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where does MkDocs come from? | Version 1.6 from PyPI, pinned, in a virtual environment | Debian 12 has 1.4, which cannot check anchors |
| How do pages link to code and to the journal? | A hook adds whatever they link to to the site | Links to a hosted repository cannot be checked offline. Plain relative links would be dead in the site |
| Diagrams | SVG files | Mermaid needs a script, from the network or vendored, and the pages are also read as plain files |
| The program's reference | Generated from `--help`, and committed | Generating it with the site would make `make docs` compile the program, and leave the page empty in a checkout |
| Metrics and errors | Not generated, but compared with the code by a test | The help strings are too short to say what to do |
| Benchmarks | One data file, from which the page and the chart are written | Figures that were copied into the prose had come to be of different commits |

Nothing compares a number in the prose with its constant, and of the shell commands only the tutorial's are run.

## Suites

`make test` compiled `src/` five times, and took 26 minutes on eight cores. One build takes about four (estimated), so whatever needs
another build or a long run is in `make test-slow`.

| Option | |
|---|---|
| Let pip build the Python module in `build/` | It would bring the Python client into `make test`. But pip writes its own flags and its interpreter into that folder's cache, so every later build would depend on `build/venv` |
| A precompiled header | clang-tidy cannot read GCC's, and ccache takes it only with looser checks |
| Unity builds | The planted bugs and the fleet simulator replace single files at link time |
| Run suites side by side | Most fill the cores by themselves, and those with real clusters would become less steady |
| **Split the suites by their build** | Chosen. The planted bugs also link the scenarios' objects now, where they had compiled them again |
