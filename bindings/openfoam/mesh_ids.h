// The ids and positions that Quorra knows a case's cells and faces by, however it is decomposed.
#pragma once

#include <algorithm>
#include <vector>

#include "fvMesh.H"
#include "labelIOList.H"

namespace Foam::functionObjects::quorraDetail {

inline labelList read_addressing(const fvMesh& mesh, const word& name) {
  return labelIOList(IOobject(name, mesh.facesInstance(), polyMesh::meshSubDir, mesh,
                              IOobject::MUST_READ, IOobject::NO_WRITE, false));
}

inline std::vector<int64_t> global_cell_ids(const fvMesh& mesh) {
  const labelList ids =
      Pstream::parRun() ? read_addressing(mesh, "cellProcAddressing") : identity(mesh.nCells());
  return {ids.begin(), ids.end()};
}

// A patch's faces are consecutive in the whole mesh, and its ids count from the first of them.
inline std::vector<int64_t> global_face_ids(const fvMesh& mesh, const polyPatch& patch) {
  const labelList faces =
      Pstream::parRun() ? read_addressing(mesh, "faceProcAddressing") : identity(mesh.nFaces());
  std::vector<int64_t> ids;
  label first = labelMax;
  for (const label face : patch.patchSlice(faces)) {
    ids.push_back(std::abs(face));  // the sign says which way it is turned
    first = std::min(first, std::abs(face));
  }
  reduce(first, minOp<label>());
  for (int64_t& id : ids) id -= first;
  return ids;
}

inline std::vector<double> coordinates_of(const UList<vector>& centres) {
  std::vector<double> coordinates;
  for (const vector& centre : centres) {
    coordinates.insert(coordinates.end(), {centre.x(), centre.y(), centre.z()});
  }
  return coordinates;
}

}  // namespace Foam::functionObjects::quorraDetail
