# The documentation site. Build it with scripts/docs; tools/site/hooks.py says how it is put together.
site_name: Quorra
site_dir: build/site
strict: true
use_directory_urls: false # so that it can be read from the disk, with no server

# Paths start at the top of the tree. A pattern stands for the pages that are not listed before it,
# so a new page needs no entry here.
nav:
  - Home:
      - README.md
      - docs/README.md
  - Getting started:
      - docs/start/install.md
      - docs/start/tutorial.md
      - docs/start/*.md
  - Guide:
      - docs/guide/feed.md
      - docs/guide/choosing-an-error.md
      - docs/guide/cluster.md
      - docs/guide/results.md
      - docs/guide/operations.md
      - docs/guide/*.md
  - Operating:
      - docs/operating/troubleshooting.md
      - docs/operating/known-issues.md
      - docs/operating/*.md
  - Reference:
      - docs/reference/study-file.md
      - docs/reference/commands.md
      - docs/reference/api.md
      - docs/reference/calls/*.md # generated
      - docs/reference/*.md
      - docs/glossary.md
      - CHANGELOG.md
  - Internals:
      - docs/internals/architecture.md
      - docs/internals/tour.md
      - docs/internals/protocol.md
      - docs/internals/*.md
      - CONTRIBUTING.md
      - The folders of src:
          - src/*/README.md
  - Evidence:
      - docs/evidence/*.md
  - Journal:
      - journal/README.md
      - journal/*.md

theme:
  name: material
  font: false # nothing comes from the network
  features: [navigation.tabs]
extra_javascript: [assets/mermaid.js, assets/figures.js]

hooks: [tools/site/hooks.py]
plugins:
  - search
  - mkdocstrings:
      handlers:
        python:
          paths: [bindings/python]
          options:
            show_root_heading: true
            show_root_full_path: false
            show_source: false
            show_signature_annotations: true
            separate_signature: true
            members_order: source
            filters: ["!^_"]

markdown_extensions:
  - toc:
      permalink: true
      # Headings get the anchors that a Git forge gives them.
      slugify: !!python/object/apply:pymdownx.slugs.slugify { kwds: { case: lower } }
  - pymdownx.highlight
  - pymdownx.superfences:
      custom_fences:
        - name: mermaid
          class: figure # the theme would fetch a copy of Mermaid for the class "mermaid"
          format: !!python/name:pymdownx.superfences.fence_div_format
