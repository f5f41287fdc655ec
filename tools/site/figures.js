// Draws the page's Mermaid figures.
mermaid.initialize({ startOnLoad: false, theme: "neutral" });
mermaid.run({ querySelector: "div.figure" });
