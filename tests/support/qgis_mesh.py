"""Prints what QGIS's mesh reader, MDAL, sees in a file, as JSON: qgis_mesh.py FILE.

It is a program, so that Qt stays out of the tests' process.
"""

import json
import os
import sys
from typing import Any


def read(file: str) -> Any:
    from qgis import core

    layer = core.QgsMeshLayer(file, "maps", "mdal")
    assert layer.isValid(), f"QGIS cannot read {file}"
    provider, mesh = layer.dataProvider(), core.QgsMesh()
    provider.populateMesh(mesh)
    groups = {}
    for group in range(provider.datasetGroupCount()):
        about = provider.datasetGroupMetadata(group)
        count = mesh.faceCount() if about.dataType() == about.DataOnFaces else mesh.vertexCount()
        steps = [core.QgsMeshDatasetIndex(group, i) for i in range(provider.datasetCount(group))]
        hours = [provider.datasetMetadata(step).time() for step in steps]
        dates = [about.referenceTime().addSecs(round(3600 * one)) for one in hours]
        groups[about.name()] = {
            "hours": hours,
            "dates": [date.toString("yyyy-MM-ddTHH:mm") for date in dates],
            "values": [provider.datasetValues(step, 0, count).values() for step in steps],
        }
    return {
        "crs": layer.crs().authid(),
        "nodes": [[mesh.vertex(i).x(), mesh.vertex(i).y()] for i in range(mesh.vertexCount())],
        "faces": [mesh.face(i) for i in range(mesh.faceCount())],
        "groups": groups,
    }


if __name__ == "__main__":
    from qgis.core import QgsApplication

    os.environ["QT_QPA_PLATFORM"] = "offscreen"
    application = QgsApplication([], False)
    application.initQgis()
    print(json.dumps(read(sys.argv[1])), flush=True)
    os._exit(0)  # Qt may crash while it tidies up
