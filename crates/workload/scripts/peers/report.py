"""Tables in Markdown, printed a row at a time."""


def header(title, *cells):
    print(f"\n{title}\n")
    row(*cells)
    row(*["---"] * len(cells))


def row(*cells):
    print("| " + " | ".join(cells) + " |", flush=True)


def figure(number):
    return (
        f"{number:,.0f}" if abs(number) >= 99.5 else f"{number:.2g}" if abs(number) < 1 else f"{number:.1f}"
    )


def milliseconds(usage):
    return figure(usage.cpu_seconds * 1e3) if usage else ""


def kilobytes(usage):
    return figure(usage.bytes / 1e3) if usage else ""
