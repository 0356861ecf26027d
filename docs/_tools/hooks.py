"""MkDocs hooks that let a page link to any file of the repository.

Links are written as paths in the repository, so that they work in a checkout too. Whatever they
reach outside docs/ is added to the site under repository/: Markdown and images as they are, a
source file as a listing, and a folder as a list of its files. MkDocs then checks all links and
anchors alike, including those of the README and the journal.
"""

import posixpath
import re
from pathlib import Path

from mkdocs.structure.files import File, InclusionLevel

ROOT = Path(__file__).resolve().parents[2]
ALWAYS_INCLUDED = ["README.md", "CONTRIBUTING.md", "CHANGELOG.md", "journal/README.md"]
IMAGES = (".png", ".svg")
# Code is matched too, so that what looks like a link inside it is left alone.
CODE_OR_LINK = re.compile(r"(?s:```.*?```)|`[^`\n]*`|\]\((?!\w+:)(?P<target>[^)#\s]+)")

# For each page of the site, the file of the repository that its links are relative to.
origins: dict[str, str] = {}


def resolve(origin, target):
    return posixpath.normpath(posixpath.join(posixpath.dirname(origin), target))


def site_uri(path):
    if path.startswith("docs/") and not path.startswith("docs/_tools"):
        return path.removeprefix("docs/")
    if (ROOT / path).is_dir():
        return f"repository/{path}/files.md"
    return f"repository/{path}" + ("" if path.endswith((".md", *IMAGES)) else ".md")


def content_of(path):
    source = ROOT / path
    if source.is_dir():
        names = sorted(p.name for p in source.iterdir() if not p.name.startswith((".", "__py")))
        return f"# {path}/\n\n" + "".join(f"- `{name}`\n" for name in names)
    if path.endswith(IMAGES):
        return source.read_bytes()
    if path.endswith(".md"):
        return source.read_text()
    language = {".h": "cpp", ".cc": "cpp"}.get(source.suffix, source.suffix[1:] or "text")
    return f"# {path}\n\n````{language}\n{source.read_text()}````\n"


def linked_from(origin, markdown):
    targets = (match["target"] for match in CODE_OR_LINK.finditer(markdown))
    return [resolve(origin, target) for target in targets if target]


def on_files(files, config):
    origins.clear()
    waiting = list(ALWAYS_INCLUDED)
    for page in files.documentation_pages():
        origins[page.src_uri] = f"docs/{page.src_uri}"
        waiting += linked_from(origins[page.src_uri], page.content_string)
    while waiting:
        path = waiting.pop()
        uri = site_uri(path)
        # A missing file is left out, so that MkDocs reports the link to it.
        if files.get_file_from_path(uri) or not (ROOT / path).exists():
            continue
        content = content_of(path)
        files.append(
            File.generated(config, uri, content=content, inclusion=InclusionLevel.NOT_IN_NAV)
        )
        if path.endswith(".md"):
            origins[uri] = path
            waiting += linked_from(path, content)
    return files


def on_page_markdown(markdown, page, **_):
    uri = page.file.src_uri
    if uri.startswith("repository/"):
        page.meta["search"] = {"exclude": True}
    if uri not in origins:
        return markdown

    def relink(match):
        if not match["target"]:
            return match[0]
        target = site_uri(resolve(origins[uri], match["target"]))
        return "](" + posixpath.relpath(target, posixpath.dirname(uri) or ".")

    return CODE_OR_LINK.sub(relink, markdown)
