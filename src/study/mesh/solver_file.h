// The readers of solvers' files are large libraries, which this program must not need. So that work
// is done in Python, by bindings/python/quorra/feed. Both functions throw UserError.
#pragma once

#include <memory>

#include "study/mesh/mesh.h"
#include "study/study.h"

namespace quorra::study {

// The command that calls main() of that module of the feed, with any words that are added to it.
std::vector<std::string> feed_command(const std::string& module);

struct MeshFile {
  std::shared_ptr<const std::string> vtu;  // the file itself, or what the feed has made of it
  Mesh mesh;
};

// The mesh in the file that has so many cells, or nodes. Any thread may call it.
MeshFile read_mesh_file(const MeshSpec& spec, uint64_t cells);

}  // namespace quorra::study
