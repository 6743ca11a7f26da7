// Selecting the text first means that copying also works over plain HTTP, which has no clipboard API.
for (const button of document.querySelectorAll("[data-copy]")) {
  button.addEventListener("click", () => {
    getSelection().selectAllChildren(button.previousElementSibling);
    if (document.execCommand("copy")) {
      button.textContent = "Copied";
      setTimeout(() => (button.textContent = "Copy"), 1500);
    }
  });
}

for (const form of document.querySelectorAll("form[data-confirm]")) {
  form.addEventListener("submit", (event) => confirm(form.dataset.confirm) || event.preventDefault());
}

// A double click must not send such a form twice. Coming back to the page allows it again.
for (const form of document.querySelectorAll("form[data-once]")) {
  let sent = false;
  form.addEventListener("submit", (event) => {
    if (sent) event.preventDefault();
    else sent = !event.defaultPrevented;
  });
  addEventListener("pageshow", () => (sent = false));
}

// On a narrow screen a table's rows become blocks, in which each cell shows its column's heading.
for (const table of document.querySelectorAll("main > table")) {
  const headings = [...table.tHead.rows[0].cells].map((cell) => cell.textContent);
  for (const cell of table.querySelectorAll("td:not(.name):not([colspan])")) cell.dataset.label = headings[cell.cellIndex];
  table.classList.add("stacks");
}
