# The documentation site. `make docs` builds it into build/site, and fails on a dead link or anchor.
site_name: shardkeep
site_dir: build/site
strict: true
hooks: [docs/_tools/hooks.py]
exclude_docs: _tools/
# The site works from a folder on disk, and fetches nothing from the network.
use_directory_urls: false

validation:
  omitted_files: warn
  absolute_links: warn
  unrecognized_links: warn
  anchors: warn

theme:
  name: material
  font: false
  palette: {primary: blue grey}
  features: [navigation.sections, navigation.footer, content.code.copy]

extra_css: [site.css]

markdown_extensions:
  - pymdownx.highlight
  - pymdownx.superfences
  - toc: {permalink: true, toc_depth: 3}

nav:
  - Home: index.md
  - Getting started: getting-started.md
  - Benchmarks: benchmarks.md
  - limits.md
  - known-issues.md
  - Concepts:
      - concepts/sessions.md
      - concepts/failures.md
      - concepts/guarantees.md
      - concepts/glossary.md
  - Guides:
      - guides/python.md
      - guides/vllm.md
      - guides/sglang.md
      - guides/lmcache.md
      - guides/kvcache.md
      - guides/langgraph.md
      - guides/cpp.md
      - guides/c.md
      - guides/http.md
      - guides/failover.md
      - guides/following.md
      - guides/forks.md
      - guides/checkpoints.md
      - guides/moving.md
      - guides/managing.md
  - Operating:
      - operating/index.md
      - operating/containers.md
      - operating/sizing.md
      - operating/disks.md
      - operating/starting.md
      - operating/scaling.md
      - operating/tuning.md
      - operating/security.md
      - operating/monitoring.md
      - operating/benchmarking.md
      - operating/maintenance.md
      - operating/incidents.md
  - Reference:
      - The program: reference/command-line.md
      - reference/settings.md
      - reference/metrics.md
      - reference/errors.md
  - Internals:
      - internals/architecture.md
      - internals/protocol.md
      - internals/forks.md
      - internals/log.md
      - internals/recovery.md
      - internals/membership.md
      - internals/repair.md
      - internals/flow-control.md
      - internals/lateness.md
      - internals/arena.md
      - internals/disks.md
      - internals/transport.md
      - internals/formats.md
  - Testing:
      - testing/index.md
      - testing/simulator.md
      - testing/lab.md
      - testing/history.md
      - testing/audit.md
      - The comparison: testing/comparison.md
  - Project:
      - Design journal: repository/journal/README.md
      - Contributing: repository/CONTRIBUTING.md
      - Changelog: repository/CHANGELOG.md
