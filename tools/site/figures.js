// Draws the page's Mermaid figures, and leaves the outcome where a test can read it.
mermaid.initialize({ startOnLoad: false, theme: "neutral" });
mermaid.run({ querySelector: "div.figure" }).then(
  () => (document.body.dataset.figures = "drawn"),
  (error) => (document.body.dataset.figures = error.message ?? error.str),
);
