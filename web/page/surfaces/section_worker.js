// Cuts a mesh away from the page's own thread.
import { meshCutter } from "./mesh_cutter.js";

const call = meshCutter();

onmessage = ({ data: { method, argument } }) => postMessage(call(method, argument));
