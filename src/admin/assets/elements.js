// Builds and updates the page. Every value from the array becomes a text node, never markup.
export const getElement = (id) => document.getElementById(id);

export function makeElement(tag, className, ...children) {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children);
  return element;
}

export function makeSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

function updateNode(node, source) {
  if (node.isEqualNode(source)) return;
  if (node.nodeName !== source.nodeName) return node.replaceWith(source);
  if (node.nodeType === Node.TEXT_NODE) {
    node.data = source.data;
    return;
  }
  for (const name of node.getAttributeNames()) if (!source.hasAttribute(name)) node.removeAttribute(name);
  for (const { name, value } of source.attributes) node.setAttribute(name, value);
  updateChildren(node, [...source.childNodes]);
}

function updateChildren(parent, sources) {
  const nodes = [...parent.childNodes];
  nodes.forEach((node, index) => (index < sources.length ? updateNode(node, sources[index]) : node.remove()));
  parent.append(...sources.slice(nodes.length));
}

// Ignores a selection, for text that must be current.
export const forceChildren = (id, ...children) => updateChildren(getElement(id), children);

// Reuses the existing nodes, so that focus and clicks survive a refresh. A container in which text is selected, or is
// being selected, keeps its content and is marked as paused.
export function renderChildren(id, ...children) {
  const container = getElement(id);
  const selection = getSelection();
  const isSelected = !selection.isCollapsed && selection.containsNode(container, true);
  container.classList.toggle("paused", isSelected);
  if (!isSelected && !container.matches(":active")) updateChildren(container, children);
}
