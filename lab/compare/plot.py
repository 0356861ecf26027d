"""Draws a panel for each column of the table, with a bar for the worst pass and a dot for each."""

from .summary import COLUMNS, figures, labels, worst


def draw(rows, path) -> bool:
    """False if there is no matplotlib."""
    try:
        from matplotlib.figure import Figure
    except ImportError:
        return False
    names = labels(rows)
    picture = Figure(figsize=(2.1 * len(COLUMNS) + 1.5, 2.8), layout="constrained")
    panels = picture.subplots(1, len(COLUMNS), sharey=True)
    for panel, (test, figure, title, unit) in zip(panels, COLUMNS):
        for place, name in enumerate(names):
            if values := figures(rows, name, test, figure):
                colour = "tab:blue" if name == "shardkeep" else "silver"
                value = worst(values, figure)
                panel.barh(place, value, color=colour)
                panel.plot(values, [place] * len(values), "k.", markersize=3)
                text = f" {value:.0f}" if value >= 100 else f" {value:.2f}"
                panel.text(max(values), place, text, va="center", fontsize=9)
        better = "more" if figure == "GiB_per_s" else "less"
        panel.set_title(f"{title}, {unit}\n({better} is better)", fontsize=10)
        panel.margins(x=0.35)
        panel.spines[["top", "right"]].set_visible(False)
    panels[0].set_yticks(range(len(names)), names)
    panels[0].invert_yaxis()
    picture.savefig(path, dpi=110)
    return True
